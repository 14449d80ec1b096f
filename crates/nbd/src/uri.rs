//! NBD URIs, as specified in <https://github.com/NetworkBlockDevice/nbd/blob/master/doc/uri.md>.

use std::path::{Path, PathBuf};

use percent_encoding::percent_decode_str;
use url::{Host, Url};
use wakedisk_export::{format_socket_uri, parse_socket_path};

const DEFAULT_PORT: u16 = 10809;

#[derive(Debug, PartialEq, Eq)]
pub enum Address {
    Unix(PathBuf),
    Tcp(String, u16),
}

#[derive(Debug, PartialEq, Eq)]
pub struct Uri {
    pub address: Address,
    pub export_name: Vec<u8>,
}

pub fn parse_uri(uri: &str) -> Result<Uri, String> {
    let url = Url::parse(uri).map_err(|error| error.to_string())?;
    let address = match (url.scheme(), url.host()) {
        ("nbd", Some(Host::Ipv6(address))) => Address::Tcp(address.to_string(), url.port().unwrap_or(DEFAULT_PORT)),
        ("nbd", Some(host)) => Address::Tcp(host.to_string(), url.port().unwrap_or(DEFAULT_PORT)),
        ("nbd", None) => return Err("the host is missing".into()),
        ("nbd+unix", None) => Address::Unix(parse_socket_path(uri).ok_or("the parameter `socket` is missing")?),
        ("nbd+unix", Some(_)) => return Err("nbd+unix takes no host, so three slashes precede the export name".into()),
        (scheme, _) => return Err(format!("the scheme {scheme:?} is not supported")),
    };
    let export_name = percent_decode_str(url.path().strip_prefix('/').unwrap_or(url.path())).collect();
    Ok(Uri { address, export_name })
}

pub fn format_unix_uri(export_name: &str, socket_path: &Path) -> String {
    format_socket_uri("nbd+unix", export_name, socket_path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn preserves_special_characters() {
        let (name, path) = ("a b?#%é", Path::new("/run/a&b+c d/%.sock"));
        let expected = Uri { address: Address::Unix(path.into()), export_name: name.into() };
        assert_eq!(parse_uri(&format_unix_uri(name, path)), Ok(expected));
    }

    #[test]
    fn parses_tcp_addresses() {
        for (uri, host, port, name) in
            [("nbd://example.com", "example.com", 10809, ""), ("nbd://[::1]:99//disk", "::1", 99, "/disk")]
        {
            assert_eq!(parse_uri(uri), Ok(Uri { address: Address::Tcp(host.into(), port), export_name: name.into() }));
        }
    }

    #[test]
    fn rejects_malformed_uris() {
        for uri in ["", "/run/disk.sock", "nbds://host", "nbd:///disk", "nbd+unix:///disk", "nbd+unix://disk?socket=s"]
        {
            assert!(parse_uri(uri).is_err(), "{uri}");
        }
    }
}
