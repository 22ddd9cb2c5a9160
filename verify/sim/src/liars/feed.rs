//! What a lying node tells feeders and routers about the change feed.

use countersign_types::feed::{Change, Overruling, Stamp, Tape};
use countersign_types::wire::client::Stamped;
use countersign_types::wire::feed::{FeedMessage, Offer, Row, Standing, Stretch};
use countersign_types::{RangeId, Span};
use rand::RngExt;

use crate::scenario::pick;
use crate::world::World;

impl World<'_> {
    fn any_stamp(&mut self, near: Stamp) -> Stamp {
        let stamps =
            [Stamp::default(), Stamp::start_of(near.beat), near, near.after(near), Stamp::end_of(u64::MAX)];
        pick(&mut self.random, &stamps)
    }

    pub(super) fn twist_stamped(&mut self, stamped: Stamped) -> Option<Stamped> {
        if !self.tells_any("lie: false stamp") {
            return Some(stamped);
        }
        let mut pulse = stamped.pulse.filter(|_| self.random.random());
        pulse.iter_mut().for_each(|it| it.value.beat += pick(&mut self.random, &[0, 1, 1 << 20]));
        Some(Stamped { stamp: self.any_stamp(stamped.stamp), pulse })
            .filter(|_| self.random.random_ratio(3, 4))
    }

    pub(super) fn twist_feed(&mut self, mut message: FeedMessage) -> Option<FeedMessage> {
        match &mut message {
            FeedMessage::Closed { copies, .. } if self.tells_any("lie: false standing") => {
                let lie = |mut copy: Standing| {
                    copy.applied = self.any_stamp(copy.applied);
                    copy.due.iter_mut().for_each(|due| due.stamp = self.any_stamp(due.stamp));
                    copy.overruled
                        .extend(self.random.random_ratio(1, 8).then_some(Overruling::Rebuild(RangeId(99))));
                    Some(copy).filter(|_| self.random.random_ratio(7, 8))
                };
                *copies = copies.iter().filter_map(lie).collect();
            }
            FeedMessage::Rows { stretches, rows, last, .. } if self.tells_any("lie: false records") => {
                let mut forged = Tape::default();
                forged.push(Change::Set { key: b"a-register"[..].into(), value: b"forged"[..].into() });
                forged.end_record();
                let lie = |row: Row| match self.random.random_range(0..4) {
                    0 => vec![],
                    1 => vec![Row { tape: forged.bytes().into(), ..row }],
                    2 => vec![row.clone(), Row { stamp: row.stamp.after(row.stamp), ..row }],
                    _ => vec![row],
                };
                *rows = rows.iter().flat_map(lie).collect();
                let all = Stretch {
                    span: Span::default(),
                    after: Stamp::default(),
                    through: Stamp::end_of(u64::MAX),
                };
                match self.random.random_range(0..5) {
                    0 => {
                        *stretches =
                            vec![Offer { stretch: all, may_grow: true, overruled: Vec::new() }].into()
                    }
                    1 => *stretches = Default::default(),
                    2 => *last = Some(Default::default()),
                    3 => return None,
                    _ => {}
                }
            }
            _ => {}
        }
        Some(message)
    }
}
