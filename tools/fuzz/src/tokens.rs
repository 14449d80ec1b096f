//! The parser of the token file, and the conversion to one. The input is the file.

use wakedisk_host::{TokenTable, convert_token_file};

use crate::AcceptedKinds;

pub fn check_file(input: &[u8]) -> AcceptedKinds {
    let text = String::from_utf8_lossy(input).into_owned();
    let Some((kind, text)) = TokenTable::parse(&text)
        .map(|_| ("json", text.clone()))
        .or_else(|_| convert_token_file(&text).map(|converted| ("lines", converted)))
        .ok()
    else {
        return AcceptedKinds::new();
    };
    let table = TokenTable::parse(&text).expect("a converted file is valid");
    for entry in table.entries() {
        assert!(entry.principal.to_string().parse().is_ok_and(|principal| entry.principal == principal));
    }
    // A prefix that ends elsewhere lacks the last character of a valid file.
    for (index, _) in text.trim_end().match_indices(']').filter(|(index, _)| index + 1 < text.trim_end().len()) {
        assert!(TokenTable::parse(&text[..=index]).is_err(), "index={index}");
    }
    AcceptedKinds::from([kind.to_owned()])
}
