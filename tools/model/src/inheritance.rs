//! The collection of a successor's inherited packs, along a chain of forks with shortcuts.
//!
//! Pins are reduced to what [`crate::forks`] establishes: each ancestor transfers its packs to its only fork, in any
//! order. Each ancestor has one pack, which has its index. A usage page stays readable after its deletion, as in a cache.

use stateright::{Model, Property};

pub const REFERENCED_PACKS_EXIST: &str = "every inherited pack that the live disk references exists";
pub const PACKS_HAVE_AN_OWNER: &str = "no shortcut skips an ancestor that has a pack";

const ANCESTOR_COUNT: usize = 4;
/// The parent of each disk has the previous index.
const LIVE_DISK: usize = ANCESTOR_COUNT;
const MAX_COLLECTOR_COUNT: usize = 2;

/// Bit mask of ancestors, or of their packs.
type AncestorSet = u8;
/// For each disk, the inherited packs that its run in the live disk's manifest references. Zero if there is no run.
type Runs = [AncestorSet; ANCESTOR_COUNT + 1];

/// A protocol rule that [`InheritanceModel::removed_rule`] can disable.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// Every run of a successor is a root, whichever disk has written it.
    RetainEveryRunOfSuccessor,
    /// A collector deletes only packs that it has listed itself, of the ancestors that it has read itself.
    UseOwnInventory,
}

/// The bounds of one scenario.
#[derive(Clone, Copy, Debug)]
pub struct InheritanceModel {
    /// At most 2.
    pub collector_count: usize,
    pub merge_count: u8,
    pub removed_rule: Option<Rule>,
}

/// A collector between two requests. `runs` are those of the version of the head that it has read.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
enum Collector {
    #[default]
    Idle,
    ReadingAncestor {
        runs: Runs,
        inherited: AncestorSet,
        ancestor: usize,
    },
    Listing {
        runs: Runs,
        inherited: AncestorSet,
    },
    Deleting {
        roots: AncestorSet,
        inherited: AncestorSet,
        inventory: AncestorSet,
    },
    WritingShortcuts {
        inherited: AncestorSet,
        inventory: AncestorSet,
    },
}

/// A state of [`InheritanceModel`].
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    runs: Runs,
    stored_packs: AncestorSet,
    /// The tombstones that have, or have had, a successor.
    transferred: AncestorSet,
    /// This many of the oldest ancestors are final tombstones.
    final_count: usize,
    shortcuts: [Option<usize>; ANCESTOR_COUNT],
    collectors: [Collector; MAX_COLLECTOR_COUNT],
    /// The last listing of any collector. It is used only without [`Rule::UseOwnInventory`].
    shared_inventory: Option<AncestorSet>,
    merge_count: u8,
}

/// A transition of [`InheritanceModel`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    TransferPacks {
        ancestor: usize,
    },
    FinalizeOldestAncestor,
    /// The live disk merges the runs from that of `first_disk` on, and has overwritten its blocks in `dropped_pack`.
    MergeRuns {
        first_disk: usize,
        dropped_pack: usize,
    },
    StepCollector {
        index: usize,
    },
}

fn unite_runs(runs: &[AncestorSet]) -> AncestorSet {
    runs.iter().fold(0, |packs, run| packs | run)
}

fn iter_ancestors(set: AncestorSet) -> impl Iterator<Item = usize> {
    (0..ANCESTOR_COUNT).filter(move |ancestor| set & 1 << ancestor != 0)
}

impl InheritanceModel {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    fn step_collector(&self, state: &mut State, collector: Collector) -> Collector {
        match collector {
            Collector::Idle => Collector::ReadingAncestor { runs: state.runs, inherited: 0, ancestor: LIVE_DISK - 1 },
            Collector::ReadingAncestor { runs, inherited, ancestor } => {
                if state.transferred & 1 << ancestor == 0 || ancestor < state.final_count {
                    return Collector::Listing { runs, inherited };
                }
                let inherited = inherited | 1 << ancestor;
                match state.shortcuts[ancestor].or(ancestor.checked_sub(1)) {
                    Some(ancestor) => Collector::ReadingAncestor { runs, inherited, ancestor },
                    None => Collector::Listing { runs, inherited },
                }
            }
            Collector::Listing { runs, inherited } => {
                let inventory = state.stored_packs & inherited;
                state.shared_inventory = (!self.has_rule(Rule::UseOwnInventory)).then_some(inventory);
                let first_disk = match self.has_rule(Rule::RetainEveryRunOfSuccessor) && inherited != 0 {
                    true => 0,
                    false => iter_ancestors(inherited).find(|disk| runs[*disk] != 0).unwrap_or(LIVE_DISK),
                };
                Collector::Deleting { roots: unite_runs(&runs[first_disk..]) & inherited, inherited, inventory }
            }
            Collector::Deleting { roots, inherited, inventory } => {
                let inventory = state.shared_inventory.unwrap_or(inventory);
                state.stored_packs &= !inventory | roots;
                Collector::WritingShortcuts { inherited, inventory: inventory & roots }
            }
            Collector::WritingShortcuts { inherited, inventory } => {
                let oldest_ancestor = inherited & inherited.wrapping_neg();
                let needed = Vec::from_iter(iter_ancestors(inventory | oldest_ancestor | 1 << (LIVE_DISK - 1)));
                for pair in needed.windows(2).filter(|pair| pair[1] > pair[0] + 1 && pair[1] >= state.final_count) {
                    state.shortcuts[pair[1]] = Some(pair[0]);
                }
                Collector::Idle
            }
        }
    }
}

impl Model for InheritanceModel {
    type State = State;
    type Action = Action;

    /// Each ancestor may have merged the newest run of its parent into its own.
    fn init_states(&self) -> Vec<State> {
        let build_state = |merged_parents: AncestorSet| {
            let mut runs = Runs::default();
            (0..ANCESTOR_COUNT).for_each(|ancestor| runs[ancestor] = 1 << ancestor);
            iter_ancestors(merged_parents).for_each(|parent| runs[parent + 1] |= std::mem::take(&mut runs[parent]));
            State { runs, stored_packs: unite_runs(&runs), ..State::default() }
        };
        (0..1 << (ANCESTOR_COUNT - 1)).map(build_state).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend(iter_ancestors(!state.transferred).map(|ancestor| Action::TransferPacks { ancestor }));
        if state.transferred & !state.stored_packs & 1 << state.final_count != 0 {
            actions.push(Action::FinalizeOldestAncestor);
        }
        for first_disk in (0..=LIVE_DISK).filter(|disk| state.runs[*disk] != 0 && state.merge_count < self.merge_count)
        {
            let packs = iter_ancestors(unite_runs(&state.runs[first_disk..]));
            actions.extend(packs.map(|dropped_pack| Action::MergeRuns { first_disk, dropped_pack }));
        }
        actions.extend((0..self.collector_count).map(|index| Action::StepCollector { index }));
    }

    fn next_state(&self, previous_state: &State, action: Action) -> Option<State> {
        let mut state = *previous_state;
        match action {
            Action::TransferPacks { ancestor } => state.transferred |= 1 << ancestor,
            Action::FinalizeOldestAncestor => {
                state.shortcuts[state.final_count] = None;
                state.final_count += 1;
            }
            Action::MergeRuns { first_disk, dropped_pack } => {
                state.runs[first_disk..].fill(0);
                state.runs[LIVE_DISK] = unite_runs(&previous_state.runs[first_disk..]) & !(1 << dropped_pack);
                state.merge_count += 1;
            }
            Action::StepCollector { index } => {
                state.collectors[index] = self.step_collector(&mut state, previous_state.collectors[index]);
                state.collectors[..self.collector_count].sort_unstable();
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(REFERENCED_PACKS_EXIST, |_, state| {
                unite_runs(&state.runs) & !state.stored_packs == 0
            }),
            Property::<Self>::always(PACKS_HAVE_AN_OWNER, |_, state| {
                let mut skipped = (0..ANCESTOR_COUNT)
                    .flat_map(|ancestor| state.shortcuts[ancestor].map_or(0..0, |target| target + 1..ancestor));
                skipped.all(|ancestor| state.stored_packs & 1 << ancestor == 0)
            }),
            Property::<Self>::sometimes("a shortcut skips two ancestors", |_, state| {
                state.shortcuts[LIVE_DISK - 1] == Some(0)
            }),
        ]
    }
}
