//! Decides whether what guests observed on one disk name keeps the five promises.
//!
//! Each successful wake starts a session. Before its guest writes, it reads the cells whose content is not yet
//! determined, and the resulting image must be a generation of the previous session. The other cells stay cold.

mod history;

use std::ops::Range;

use history::CutWindows;
pub use history::{History, NEVER, Time};
use wakedisk_format::{AttachmentId, DiskId};

use crate::layout::{Image, Stamp};

pub type SessionIndex = usize;
pub type AttemptIndex = usize;

pub struct Session {
    disk_id: DiskId,
    epoch: u64,
    attachment_id: AttachmentId,
    wake: AttemptIndex,
    opened_at: Time,
    /// Absent until the content at the wake is known.
    history: Option<History>,
    cuts: CutWindows,
    /// The latest time of this session that every later session's content includes.
    included_until: Time,
}

#[derive(Clone, PartialEq)]
pub enum Operation {
    /// Can take the disk from its holder, and keeps its content: a wake, a resize or maintenance by GC.
    Seize,
    Create(Image),
    Restore(Image),
    Delete,
    /// The disk keeps its id and its epochs, so its sessions continue.
    Undelete,
}

/// An operation that can end another host's session. After a crash it can take effect long after it was last seen.
struct Attempt {
    operation: Operation,
    window: Range<Time>,
    has_succeeded: bool,
}

/// When an operation on a head ran.
pub struct Edit {
    pub window: Range<Time>,
    /// The session that had the disk open on the operation's host throughout.
    pub session: Option<SessionIndex>,
}

#[derive(Default)]
pub struct DiskOracle {
    now: Time,
    sessions: Vec<Session>,
    attempts: Vec<Attempt>,
}

impl DiskOracle {
    pub fn advance_time(&mut self) -> Time {
        self.now += 1;
        self.now
    }

    pub fn begin_attempt(&mut self, operation: Operation) -> AttemptIndex {
        let window = self.advance_time()..NEVER;
        self.attempts.push(Attempt { operation, window, has_succeeded: false });
        self.attempts.len() - 1
    }

    /// The attempt can have no further effect.
    pub fn end_attempt(&mut self, index: AttemptIndex, has_succeeded: bool) {
        self.attempts[index].window.end = self.advance_time();
        self.attempts[index].has_succeeded = has_succeeded;
    }

    /// The attempt was refused, and so must not have had any effect.
    pub fn discard_attempt(&mut self, index: AttemptIndex) {
        self.attempts[index].window = Range { start: NEVER, end: 0 };
    }

    /// Whether the name must exist throughout the time since `start`: a create succeeded after every delete ended.
    pub fn must_exist_since(&self, start: Time) -> bool {
        let deletes = self.attempts.iter().filter(|attempt| attempt.operation == Operation::Delete);
        let deleted_until = deletes.map(|attempt| attempt.window.end).max().unwrap_or(0);
        self.attempts.iter().any(|attempt| {
            let is_created = matches!(attempt.operation, Operation::Create(_)) && attempt.has_succeeded;
            is_created && attempt.window.start > deleted_until && attempt.window.end <= start
        })
    }

    pub fn is_delete_attempted(&self) -> bool {
        self.attempts.iter().any(|attempt| attempt.operation == Operation::Delete && !attempt.window.is_empty())
    }

    /// Notes that the session's holder may cut a generation from now on.
    pub fn open_cut_window(&mut self, index: SessionIndex) -> Time {
        let now = self.advance_time();
        self.sessions[index].cuts.open_window(now);
        now
    }

    pub fn close_cut_window(&mut self, index: SessionIndex, start: Time) {
        let now = self.advance_time();
        self.sessions[index].cuts.close_window(start..now);
    }

    pub fn has_history(&self, index: SessionIndex) -> bool {
        self.sessions[index].history.is_some()
    }

    pub fn get_history(&mut self, index: SessionIndex) -> &mut History {
        self.sessions[index].history.as_mut().expect("a guest starts after its session's base is known")
    }

    fn get_wake_start(&self, session: &Session) -> Time {
        self.attempts[session.wake].window.start
    }

    fn list_successors(&self, session: &Session) -> impl Iterator<Item = &Session> {
        self.sessions.iter().filter(|other| other.disk_id == session.disk_id && other.epoch > session.epoch)
    }

    fn find_predecessor(&self, index: SessionIndex) -> Option<SessionIndex> {
        let session = &self.sessions[index];
        let is_earlier = |other: &Session| other.disk_id == session.disk_id && other.epoch < session.epoch;
        let earlier =
            self.sessions.iter().enumerate().filter(|(_, other)| is_earlier(other) && other.history.is_some());
        earlier.max_by_key(|(_, other)| other.epoch).map(|(index, _)| index)
    }

    pub fn is_superseded(&self, index: SessionIndex) -> bool {
        self.list_successors(&self.sessions[index]).next().is_some()
    }

    /// Whether anybody may have taken the disk from this session. Otherwise its guest must see no error.
    pub fn is_contested(&self, index: SessionIndex) -> bool {
        self.is_superseded(index) || self.has_rival_before(index, NEVER)
    }

    /// Whether an operation that began before `end` may have taken the disk from this session.
    fn has_rival_before(&self, index: SessionIndex, end: Time) -> bool {
        let session = &self.sessions[index];
        let is_rival = |(index, attempt): (AttemptIndex, &Attempt)| {
            let is_create = matches!(attempt.operation, Operation::Create(_) | Operation::Undelete);
            let is_between = attempt.window.end > self.get_wake_start(session) && attempt.window.start < end;
            index != session.wake && !is_create && is_between
        };
        self.attempts.iter().enumerate().any(is_rival)
    }

    pub fn open_session(
        &mut self,
        wake: AttemptIndex,
        disk_id: DiskId,
        epoch: u64,
        attachment_id: AttachmentId,
    ) -> Result<SessionIndex, String> {
        if self.sessions.iter().any(|other| other.disk_id == disk_id && other.epoch == epoch) {
            return Err(format!("two wakes returned epoch {epoch}"));
        }
        let opened_at = self.advance_time();
        self.sessions.push(Session {
            disk_id,
            epoch,
            attachment_id,
            wake,
            opened_at,
            history: None,
            cuts: CutWindows::default(),
            included_until: NEVER,
        });
        Ok(self.sessions.len() - 1)
    }

    /// Returns the session that has `attachment_id` already. Its guest reconnects, and assumes that none of its completed
    /// writes is lost. An adoption reads no head, so like a paused holder it may continue a guest that is fenced already.
    pub fn resume_session(
        &mut self,
        wake: AttemptIndex,
        attachment_id: AttachmentId,
        is_adoption: bool,
    ) -> Result<Option<SessionIndex>, String> {
        let Some(index) = self.sessions.iter().position(|session| session.attachment_id == attachment_id) else {
            return Ok(None);
        };
        let (started_at, now) = (self.attempts[wake].window.start, self.advance_time());
        if !is_adoption && self.list_successors(&self.sessions[index]).any(|next| next.opened_at < started_at) {
            return Err("an attachment was resumed after another guest had opened the disk".to_owned());
        } else if !is_adoption && self.is_restored_since(&self.sessions[index], started_at) {
            return Err("an attachment was resumed after a restore".to_owned());
        }
        self.discard_attempt(wake);
        self.sessions[index].history.iter_mut().for_each(|history| history.end_writes_in_flight(now));
        Ok(Some(index))
    }

    /// Whether an operation other than `resumption` may have taken the disk from the session of `attachment_id`.
    pub fn may_have_ended(&mut self, resumption: AttemptIndex, attachment_id: AttachmentId) -> bool {
        self.discard_attempt(resumption);
        let index = self.sessions.iter().position(|session| session.attachment_id == attachment_id);
        index.is_none_or(|index| self.is_contested(index))
    }

    /// Whether a restore certainly replaced the content of `session` before `end`.
    fn is_restored_since(&self, session: &Session, end: Time) -> bool {
        self.attempts.iter().any(|attempt| {
            let is_between = attempt.window.start > session.opened_at && attempt.window.end < end;
            matches!(attempt.operation, Operation::Restore(_))
                && attempt.has_succeeded
                && is_between
                && !self.may_be_deleted_during(session, &attempt.window)
        })
    }

    /// Whether another disk may have had the name during `window`, between a delete and an undelete of `session`'s.
    fn may_be_deleted_during(&self, session: &Session, window: &Range<Time>) -> bool {
        let is_replacement = |attempt: &Attempt| {
            let is_between = attempt.window.end > self.get_wake_start(session) && attempt.window.start < window.end;
            matches!(attempt.operation, Operation::Create(_) | Operation::Undelete) && is_between
        };
        let is_later_undelete =
            |attempt: &Attempt| attempt.operation == Operation::Undelete && attempt.window.end > window.start;
        self.attempts.iter().any(is_replacement) && self.attempts.iter().any(is_later_undelete)
    }

    /// Returns the images that can have replaced the content of `previous` before `end`.
    fn list_replacements(&self, previous: Option<&Session>, end: Time) -> impl Iterator<Item = &Image> {
        let start = previous.map(|previous| self.get_wake_start(previous));
        self.attempts.iter().filter(move |attempt| attempt.window.start < end).filter_map(move |attempt| {
            match (&attempt.operation, start) {
                (Operation::Create(image) | Operation::Restore(image), None) => Some(image),
                (Operation::Restore(image), Some(start)) if attempt.window.end > start => Some(image),
                _ => None,
            }
        })
    }

    /// Returns the content of each cell at the wake, or `None` where several are allowed.
    pub fn get_determined_stamps(&self, index: SessionIndex, cell_count: usize) -> Vec<Option<Stamp>> {
        let opened_at = self.sessions[index].opened_at;
        let previous = self.find_predecessor(index).map(|previous| &self.sessions[previous]);
        let replacements: Vec<&Image> = self.list_replacements(previous, opened_at).collect();
        let history = previous.and_then(|previous| previous.history.as_ref());
        let window = history.map_or(0, |history| history.get_durable_time(opened_at))..opened_at;
        let get_stamp = |cell| {
            let written = history.into_iter().flat_map(|history| history.list_stamps(cell, window.clone()));
            let mut stamps = written.chain(replacements.iter().map(|image| image[cell]));
            stamps.next().filter(|first| stamps.all(|stamp| stamp == *first))
        };
        (0..cell_count).map(get_stamp).collect()
    }

    /// Checks the content at the wake against the previous session (promises 1, 2, 3 and 5).
    pub fn set_base(&mut self, index: SessionIndex, image: &Image) -> Result<(), String> {
        let session = &self.sessions[index];
        let previous_index = self.find_predecessor(index);
        let previous = previous_index.map(|previous| &self.sessions[previous]);
        let window = self.get_wake_start(session)..session.opened_at;
        let cut = self.match_image(previous, image, window, NEVER)?;

        // A slow wake can learn its content after a later one. Nobody wrote in between, so they must be equal.
        let later_histories = self.list_successors(session).filter_map(|next| Some((next, next.history.as_ref()?)));
        if let Some((next, history)) = later_histories.min_by_key(|(next, _)| next.epoch) {
            let base = history.get_base();
            if base != *image && !self.list_replacements(Some(session), next.opened_at).any(|other| *other == base) {
                return Err(format!("epochs {} and {} opened different content", session.epoch, next.epoch));
            }
        }
        if let Some(previous) = previous_index {
            self.sessions[previous].included_until = self.sessions[previous].included_until.min(cut);
        }
        self.sessions[index].history = Some(History::new(image));
        Ok(())
    }

    /// Matches an image taken during `window` against `previous` with the flushes acknowledged by `acknowledged_by`.
    /// Returns the latest time of `previous` that it includes.
    fn match_image(
        &self,
        previous: Option<&Session>,
        image: &Image,
        window: Range<Time>,
        acknowledged_by: Time,
    ) -> Result<Time, String> {
        if self.list_replacements(previous, window.end).any(|replacement| replacement == image) {
            return Ok(NEVER);
        }
        let Some((previous, history)) = previous.and_then(|previous| Some((previous, previous.history.as_ref()?)))
        else {
            return Err("the content is not what the disk was created with".to_owned());
        };
        if self.is_restored_since(previous, window.start) {
            return Err("the content is not the restored snapshot".to_owned());
        }
        history
            .find_latest_cut(image, history.get_durable_time(acknowledged_by)..window.end, &previous.cuts)
            .map_err(|error| format!("the content is no allowed generation of epoch {}: {error}", previous.epoch))
    }

    /// Checks a copy of the disk's durable state, taken during `window` without disturbing its holder.
    pub fn check_copy(&self, disk_id: DiskId, image: &Image, window: Range<Time>) -> Result<(), String> {
        let sessions = self.sessions.iter().filter(|session| session.disk_id == disk_id && session.history.is_some());
        let newest =
            sessions.clone().filter(|session| session.opened_at < window.start).max_by_key(|session| session.epoch);
        let result = self.match_image(newest, image, window.clone(), window.start);
        let mut later = sessions.filter(|session| session.epoch > newest.map_or(0, |newest| newest.epoch));
        if later.any(|session| self.match_image(Some(session), image, window.clone(), window.start).is_ok()) {
            return Ok(());
        }
        result.map(drop)
    }

    /// Checks the content of a snapshot or an export. It has every write that had completed.
    pub fn check_edit(&self, disk_id: DiskId, image: &Image, edit: Edit) -> Result<(), String> {
        let session = edit.session.map(|index| &self.sessions[index]);
        match session.and_then(|session| Some((session.history.as_ref()?, &session.cuts))) {
            Some((history, cuts)) => history.find_latest_cut(image, edit.window, cuts).map(drop),
            None => {
                self.check_copy(disk_id, image, edit.window.clone())?;
                self.check_completed_writes(disk_id, image, edit.window)
            }
        }
    }

    /// Checks that `image` has the writes that completed before `window`, unless an operation may have discarded them.
    fn check_completed_writes(&self, disk_id: DiskId, image: &Image, window: Range<Time>) -> Result<(), String> {
        for (index, session) in self.sessions.iter().enumerate() {
            if let Some(history) = &session.history
                && session.disk_id == disk_id
                && session.opened_at < window.start
                && !self.has_rival_before(index, window.end)
            {
                image
                    .iter()
                    .enumerate()
                    .try_for_each(|(cell, stamp)| history.check_cell(cell, *stamp, window.clone()))?;
            }
        }
        Ok(())
    }

    /// Records a successful flush, and checks that no later holder is missing it (promise 3).
    pub fn acknowledge_flush(&mut self, index: SessionIndex, issued_at: Time) -> Result<(), String> {
        let session = &self.sessions[index];
        if let Some(next) = self.list_successors(session).find(|next| next.opened_at < issued_at) {
            return Err(format!("a flush of epoch {} succeeded after epoch {} was open", session.epoch, next.epoch));
        }
        if issued_at > session.included_until {
            return Err(format!("a flush of epoch {} succeeded, but a later epoch lacks its writes", session.epoch));
        }
        let flush = issued_at..self.advance_time();
        self.sessions[index].cuts.close_window(flush.clone());
        self.get_history(index).acknowledge_flush(flush);
        Ok(())
    }
}
