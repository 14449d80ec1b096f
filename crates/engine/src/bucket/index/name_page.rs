//! Combines the pages of several indexes that all start at the same name.

use std::cmp::Ordering;

use wakedisk_format::DiskName;

use crate::bucket::compare_names;

/// The first names of an index, in the order of listings.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct NamePage {
    pub names: Vec<DiskName>,
    /// The page is complete up to this name, and the index may have more.
    pub next_after: Option<DiskName>,
}

impl NamePage {
    pub(super) fn new(mut names: Vec<DiskName>, is_truncated: bool) -> Self {
        names.dedup();
        Self { next_after: names.last().filter(|_| is_truncated).cloned(), names }
    }

    fn is_covered(&self, name: &DiskName) -> bool {
        self.next_after.as_ref().is_none_or(|end| compare_names(name, end).is_le())
    }

    fn compare_ends(&self, other: &Self) -> Ordering {
        match (&self.next_after, &other.next_after) {
            (Some(left), Some(right)) => compare_names(left, right),
            (left, right) => left.is_none().cmp(&right.is_none()),
        }
    }

    /// Returns the names of any of `pages`, as far as all of them are complete.
    pub(super) fn unite(pages: Vec<Self>) -> Self {
        let next_after =
            pages.iter().min_by(|left, right| left.compare_ends(right)).and_then(|page| page.next_after.clone());
        let mut union = Self { names: Vec::new(), next_after };
        union.names = pages.into_iter().flat_map(|page| page.names).filter(|name| union.is_covered(name)).collect();
        union.names.sort_by(compare_names);
        union.names.dedup();
        union
    }

    /// Returns the one of `pages` that reaches furthest, without the names that another rules out.
    pub fn intersect(mut pages: Vec<Self>) -> Self {
        pages.sort_by(Self::compare_ends);
        let mut furthest = pages.pop().unwrap_or_default();
        let may_contain = |page: &Self, name: &DiskName| {
            !page.is_covered(name) || page.names.binary_search_by(|other| compare_names(other, name)).is_ok()
        };
        furthest.names.retain(|name| pages.iter().all(|page| may_contain(page, name)));
        furthest
    }
}

#[test]
fn combines_pages_only_as_far_as_they_are_complete() {
    let parse_page = |names: &str, is_truncated| {
        NamePage::new(names.split(' ').map(|name| name.parse().unwrap()).collect(), is_truncated)
    };
    let build_pages =
        || vec![parse_page("a-1 a c", true), parse_page("a b c d e", false), parse_page("a c c e f", true)];
    assert_eq!(NamePage::unite(build_pages()), parse_page("a-1 a b c", true));
    assert_eq!(NamePage::intersect(build_pages()), parse_page("a c e", false));
}
