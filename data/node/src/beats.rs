//! Which of the change feed's beats is open, as far as this node knows.

use countersign_types::ProcessId;
use countersign_types::feed::{Beat, Pulse, Stamp};
use countersign_types::wire::client::Stamped;
use countersign_types::wire::feed::BeatNews;

#[derive(Default)]
pub struct Beats {
    /// `None` until a feeder has run.
    pub pulse: Option<Pulse>,
    /// By [`ProcessId`], the beat that each peer last named.
    named: Vec<Beat>,
}

impl Beats {
    #[inline]
    pub fn open(&self) -> Beat {
        self.pulse.as_ref().map_or(0, |it| it.value.beat)
    }

    pub fn note_named(&mut self, peer: ProcessId, beat: Beat) {
        let at = usize::from(peer.0);
        self.named.resize(self.named.len().max(at + 1), 0);
        self.named[at] = beat;
    }

    #[inline]
    pub fn news_for(&self, peer: ProcessId) -> BeatNews {
        let is_news =
            |it: &&Pulse| self.named.get(usize::from(peer.0)).is_none_or(|&named| named < it.value.beat);
        BeatNews { beat: self.open(), pulse: self.pulse.as_ref().filter(is_news).cloned() }
    }

    /// What a leader adds to its reply for an entry with this stamp.
    #[inline]
    pub fn stamped(&self, stamp: Stamp) -> Option<Stamped> {
        let pulse = self.pulse.as_ref()?;
        Some(Stamped { stamp, pulse: (pulse.value.beat > stamp.beat).then(|| pulse.clone().into()) })
    }
}
