//! What the answers of a group's members prove. It does no I/O.

use wakedisk_format::ServerGroup;
use wakedisk_log_protocol::{BatchSummary, FencedStream, LogServerError, LogServerResult};

/// What a member's answer to a fence shows about the batches that it lacks.
#[derive(Clone, PartialEq, Eq)]
enum Proof {
    /// With the reason.
    None(String),
    /// It has not acknowledged them, unless it was rolled back.
    Restarted,
    /// It has not acknowledged them, and never will.
    Continuous,
}

struct MemberView {
    proof: Proof,
    /// In order of number, from the group's floor on.
    batches: Vec<BatchSummary>,
    has_answered: bool,
}

/// The latest answer of each member of one group.
pub(super) struct GroupView {
    pub group: ServerGroup,
    members: Vec<MemberView>,
}

impl MemberView {
    fn find_batch(&self, number: u64) -> Option<&BatchSummary> {
        self.batches.binary_search_by_key(&number, |batch| batch.number).ok().map(|index| &self.batches[index])
    }
}

impl GroupView {
    pub fn new(group: ServerGroup) -> Self {
        let create_view = |_| MemberView {
            proof: Proof::None("it does not answer".into()),
            batches: Vec::new(),
            has_answered: false,
        };
        Self { members: group.members.iter().map(create_view).collect(), group }
    }

    /// Returns whether the member counts, so that a later answer could not show more. Rules
    /// `TrustOnlyPublishedIncarnations`, `CheckStreamFloor` and `RefuseDamagedStreams`.
    pub fn record_answer(&mut self, member_index: usize, answer: LogServerResult<FencedStream>) -> bool {
        let (incarnation, floor) = (u128::from(self.group.members[member_index].incarnation), self.group.floor);
        let proof = match &answer {
            Err(LogServerError::UnknownStream) => {
                Proof::None("it has lost the log's stream, or is another server".into())
            }
            Err(error) => Proof::None(error.to_string()),
            Ok(stream) if stream.incarnation != incarnation => {
                Proof::None("it has lost the log's stream and opened it again, or is another server".into())
            }
            Ok(stream) if stream.floor > floor => Proof::None(format!(
                "it has dropped the batches below {}, but the descriptor needs those from {floor} on, as in a restored bucket",
                stream.floor
            )),
            Ok(stream) if stream.is_damaged => Proof::None("it has found damage in the log's stream".into()),
            Ok(stream) if stream.is_continuous => Proof::Continuous,
            Ok(_) => Proof::Restarted,
        };
        let has_answered = matches!(answer, Ok(_) | Err(LogServerError::UnknownStream));
        let batches = answer.map(|stream| stream.batches).unwrap_or_default();
        self.members[member_index] = MemberView { proof, batches, has_answered };
        !matches!(self.members[member_index].proof, Proof::None(_))
    }

    pub fn has_answered(&self, member_index: usize) -> bool {
        self.members[member_index].has_answered
    }

    pub fn has_all_answers(&self) -> bool {
        self.members.iter().all(|member| member.has_answered)
    }

    /// Returns whether no two members have acknowledged a batch that all of `is_included` lack. Rule
    /// `RequireBothRestartedMembers`: of two that have restarted, at most one was rolled back.
    fn covers_all_pairs(&self, is_included: impl Fn(&MemberView) -> bool) -> bool {
        let has_proof = |member: &MemberView, proof: Proof| member.proof == proof && is_included(member);
        self.members.iter().enumerate().all(|(index, left)| {
            self.members[..index].iter().all(|right| {
                has_proof(left, Proof::Continuous)
                    || has_proof(right, Proof::Continuous)
                    || has_proof(left, Proof::Restarted) && has_proof(right, Proof::Restarted)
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
        let describe_member = |(member, view): (&wakedisk_format::ServerMember, &MemberView)| {
            let cause = match &view.proof {
                Proof::None(cause) => cause,
                Proof::Restarted => "it has restarted, so it counts only together with the others",
                Proof::Continuous => "it counts",
            };
            format!("{} in zone {}: {cause}", member.url, member.zone)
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
