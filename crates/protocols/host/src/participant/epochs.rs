//! Turning away the writers that remember an old layout of an ordered map.
//!
//! Each record table has an [epoch](Shape::EPOCH), which is zero until its map is first altered. The commit that
//! changes a layout changes that count too. A writer *names* its layout's epoch by a read condition, unless it is zero.
//!
//! - A part that changes a table's records or counts is accepted only if it names the table's epoch.
//! - A part that adds to a table's [drains](Shape::DRAINS) waits for the undecided writers that named none. The
//!   others have an intent on the epoch, which therefore could not change before they were decided.

use tessel_state::State;
use tessel_wire::{Bounds, Content, Part, Refusal, Shape, VarId, Write};

use super::{Obstacle, Participant, Prepared};
use crate::request::Wait;
use crate::rules;

impl Participant {
    pub(super) fn check_epochs(&self, part: &Part, state: &State) -> Result<(), Obstacle> {
        let (mut has_named, mut last) = (false, None);
        for (table, bounds) in part.epochs() {
            has_named = true;
            if epoch_of(table, state).is_some_and(|it| !bounds.covers(Bounds::exactly(it))) {
                return Err(self.outdated(table));
            }
        }
        for table in part.writes.iter().filter_map(written_table) {
            if last.replace(table) != Some(table)
                && !names(part, table)
                && epoch_of(table, state).is_some_and(|it| it != 0)
                && rules::WritersNameTheirEpoch.kept()
            {
                return Err(self.outdated(table));
            }
        }
        if has_named { self.await_unnamed_writers(part) } else { Ok(()) }
    }

    /// A worker that is told of a missing variable reads its layouts again. It may have a new one before this host does.
    fn outdated(&self, table: VarId) -> Obstacle {
        let key = table.at(Shape::EPOCH);
        match self.intents.oldest_writer(key) {
            Some(_) => Obstacle::Wait(Wait::Blocked(key)),
            None => Refusal::Missing(key).into(),
        }
    }

    fn await_unnamed_writers(&self, part: &Part) -> Result<(), Obstacle> {
        let drains = part.writes.iter().map(Write::cell).filter(|key| key.index == Shape::DRAINS);
        for table in drains.map(|key| key.var).filter(|_| rules::DrainsAwaitWriters.kept()) {
            let unnamed_write = |Prepared { proposal, .. }: &Prepared| {
                let write = proposal.part.writes.iter().find(|it| written_table(it) == Some(table));
                write.filter(|_| !names(&proposal.part, table)).map(Write::cell)
            };
            if let Some(key) = self.intents.transactions().find_map(unnamed_write) {
                return Err(Obstacle::Wait(Wait::Blocked(key)));
            }
        }
        Ok(())
    }
}

/// The variable whose record or count this write changes, if that is a record table.
fn written_table(write: &Write) -> Option<VarId> {
    let (Write::Set(key, _) | Write::Add(key, _) | Write::SetResult(key, _)) = write else {
        return None;
    };
    (key.index >= Shape::FIELD_COUNTS.start).then_some(key.var)
}

fn names(part: &Part, table: VarId) -> bool {
    part.epochs().any(|(named, _)| named == table)
}

fn epoch_of(table: VarId, state: &State) -> Option<i64> {
    state.table(table).filter(|it| it.has_records())?;
    match state.cell(table.at(Shape::EPOCH))?.content {
        Content::Count(epoch) => Some(epoch),
        Content::Value(_) => None,
    }
}
