//! What the answers of a group's members prove. It does no I/O.

use wakedisk_format::{ServerGroup, ServerMember};
use wakedisk_log_protocol::{BatchSummary, FencedStream, LogServerError, LogServerResult, count_stream_copies};

/// What a member's answer to a fence shows about the batches that it lacks, weakest first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Proof {
    None,
    /// It has not acknowledged them, unless the copy of its file on which it runs is outdated.
    Copied,
    /// It has not acknowledged them, unless it was rolled back.
    Restarted,
    /// It has not acknowledged them, and never will.
    Continuous,
}

struct MemberView {
    /// Where it has answered, or else its published one.
    url: String,
    proof: Proof,
    description: String,
    /// In order of number, from the group's floor on.
    batches: Vec<BatchSummary>,
    has_answered: bool,
}

/// The best answer of each member of one group.
pub(crate) struct GroupView {
    pub group: ServerGroup,
    members: Vec<MemberView>,
}

impl MemberView {
    fn find_batch(&self, number: u64) -> Option<&BatchSummary> {
        self.batches.binary_search_by_key(&number, |batch| batch.number).ok().map(|index| &self.batches[index])
    }
}

/// `stream` is that of a member of `group`, after `copy_count` copies of its server's file. Rules `CheckStreamFloor` and
/// `RefuseDamagedStreams`.
fn evaluate_stream(group: &ServerGroup, stream: &FencedStream, copy_count: u16) -> (Proof, String) {
    let (actual_floor, floor) = (stream.floor, group.floor);
    if actual_floor > floor {
        let description = format!(
            "it has dropped the batches below {actual_floor}, but the descriptor needs those from {floor} on, as in a restored bucket"
        );
        (Proof::None, description)
    } else if stream.is_damaged {
        (Proof::None, "it has found damage in the log's stream".into())
    } else if copy_count > 0 {
        (Proof::Copied, "it runs on a copy of its file, so it counts only together with servers that do not".into())
    } else if stream.is_continuous {
        (Proof::Continuous, "it counts".into())
    } else {
        (Proof::Restarted, "it has restarted, so it counts only together with the others".into())
    }
}

impl GroupView {
    pub fn new(group: ServerGroup) -> Self {
        let create_view = |member: &ServerMember| MemberView {
            url: member.url.clone(),
            proof: Proof::None,
            description: "it does not answer".into(),
            batches: Vec::new(),
            has_answered: false,
        };
        Self { members: group.members.iter().map(create_view).collect(), group }
    }

    /// Rules `MatchAnswersByIncarnation` and `TrustOnlyPublishedIncarnations`: `answer` is that of the member whose
    /// incarnation it has, whichever `url` it came from.
    pub fn record_answer(&mut self, url: &str, answer: LogServerResult<FencedStream>) {
        let has_answered = matches!(answer, Ok(_) | Err(LogServerError::UnknownStream));
        let (description, mut batches) = match answer {
            Err(LogServerError::UnknownStream) => ("it has lost the log's stream, or is another server".into(), vec![]),
            Err(error) => (error.to_string(), Vec::new()),
            Ok(stream) => {
                let count_copies = |(index, member): (usize, &ServerMember)| {
                    Some((index, count_stream_copies(member.incarnation.into(), stream.incarnation)?))
                };
                match self.group.members.iter().enumerate().find_map(count_copies) {
                    Some((index, copy_count)) => return self.record_stream(url, index, stream, copy_count),
                    None => (
                        "it has lost the log's stream and opened it again, or is another server".into(),
                        stream.batches,
                    ),
                }
            }
        };
        for member in self.members.iter_mut().filter(|member| member.url == url && member.proof == Proof::None) {
            (member.description, member.batches) = (description.clone(), std::mem::take(&mut batches));
            member.has_answered = has_answered;
        }
    }

    fn record_stream(&mut self, url: &str, member_index: usize, stream: FencedStream, copy_count: u16) {
        let zone = &self.group.members[member_index].zone;
        for member in self.members.iter_mut().filter(|member| member.url == url && member.proof == Proof::None) {
            (member.description, member.batches) =
                (format!("its address reaches the member of zone {zone}"), Vec::new());
            member.has_answered = true;
        }
        let (proof, description) = evaluate_stream(&self.group, &stream, copy_count);
        if proof >= self.members[member_index].proof {
            self.members[member_index] =
                MemberView { url: url.to_owned(), proof, description, batches: stream.batches, has_answered: true };
        }
    }

    /// Returns whether a further answer from `url` could complete the view.
    pub fn needs_answer(&self, url: &str) -> bool {
        !self.members.iter().any(|member| member.url == url && member.proof >= Proof::Restarted)
            || self.covers_all_pairs(|_| true) && self.find_missing_batch().is_some()
    }

    pub fn get_url(&self, member_index: usize) -> &str {
        &self.members[member_index].url
    }

    pub fn has_batch(&self, member_index: usize, number: u64) -> bool {
        self.members[member_index].find_batch(number).is_some()
    }

    /// Returns why the member would not count in a takeover by itself.
    pub fn describe_defect(&self, member_index: usize) -> Option<&str> {
        let member = &self.members[member_index];
        (member.proof != Proof::Continuous).then_some(&member.description)
    }

    pub fn has_answered(&self, member_index: usize) -> bool {
        self.members[member_index].has_answered
    }

    pub fn has_all_answers(&self) -> bool {
        self.members.iter().all(|member| member.has_answered)
    }

    /// Returns whether no two members have acknowledged a batch that all of `is_included` lack. Rules
    /// `RequireBothRestartedMembers` and `RefuseTwoCopiedMembers`: of two that have restarted, at most one was rolled
    /// back, unless both are known to run on copies.
    fn covers_all_pairs(&self, is_included: impl Fn(&MemberView) -> bool) -> bool {
        let get_proof = |member: &MemberView| if is_included(member) { member.proof } else { Proof::None };
        self.members.iter().enumerate().all(|(index, left)| {
            self.members[..index].iter().all(|right| {
                let (left, right) = (get_proof(left), get_proof(right));
                matches!(
                    (left.max(right), left.min(right)),
                    (Proof::Continuous, _) | (Proof::Restarted, Proof::Restarted | Proof::Copied)
                )
            })
        })
    }

    /// Returns the numbers of the batches that any member has, in order.
    fn list_batch_numbers(&self) -> Vec<u64> {
        let mut numbers =
            Vec::from_iter(self.members.iter().flat_map(|member| &member.batches).map(|batch| batch.number));
        numbers.sort();
        numbers.dedup();
        numbers
    }

    /// Rule `CheckServerGroupEnd`.
    fn find_missing_batch(&self) -> Option<u64> {
        let mut numbers = self.list_batch_numbers().into_iter();
        (self.group.floor..self.group.end).find(|expected| numbers.next() != Some(*expected))
    }

    /// Returns whether the answers include every batch that the host has counted, or ever will.
    pub fn is_complete(&self) -> bool {
        self.covers_all_pairs(|_| true) && self.find_missing_batch().is_none()
    }

    /// Says why the view is not complete.
    pub fn describe_gap(&self) -> String {
        let describe_member = |(member, view): (&ServerMember, &MemberView)| {
            format!("{} in zone {}: {}", view.url, member.zone, view.description)
        };
        let missing_batch = self.find_missing_batch().filter(|_| self.covers_all_pairs(|_| true));
        let missing_batch = missing_batch.map(|number| format!("none has batch {number}, which was acknowledged"));
        let members = self.group.members.iter().zip(&self.members).map(describe_member);
        Vec::from_iter(missing_batch.into_iter().chain(members)).join("; ")
    }

    /// Rule `UseEveryRecordRead`. Omits only the batches that the other members show never to have been acknowledged, so
    /// that the loss of their only copy blocks nothing.
    pub fn list_needed_batches(&self) -> Vec<u64> {
        let is_needed = |number: &u64| {
            *number < self.group.end || !self.covers_all_pairs(|member| member.find_batch(*number).is_none())
        };
        self.list_batch_numbers().into_iter().filter(is_needed).collect()
    }

    /// Iterates over the members' copies of the index part of batch `number`.
    pub fn iter_indexes(&self, number: u64) -> impl Iterator<Item = &[u8]> {
        self.members.iter().filter_map(move |member| Some(&member.find_batch(number)?.index[..]))
    }

    pub fn get_memory_size(&self) -> u64 {
        let batches = self.members.iter().flat_map(|member| &member.batches);
        batches.map(|batch| (size_of::<BatchSummary>() + batch.index.len()) as u64).sum()
    }
}
