//! The store as it was at one moment, for jobs on other threads.

use std::sync::Arc;

use countersign_types::Span;
use countersign_types::disk::Space;

use super::buffer::Buffer;
use super::manifest::{SPACES, Version};
use super::shared::{Frozen, View};

/// A clone takes constant time, and keeps both buffers and every table alive.
#[derive(Clone)]
pub struct Moment {
    pub buffer: Buffer,
    pub view: View,
}

/// A moment that is kept for some spans only.
pub struct Held {
    moment: Moment,
    /// Taken by the first job, which lets go of all that lies outside them.
    spans: Option<Vec<(Space, Span)>>,
}

impl Held {
    pub fn new(moment: Moment, spans: &[(Space, Span)]) -> Self {
        Self { moment, spans: Some(spans.iter().filter(|(_, span)| !span.is_empty()).cloned().collect()) }
    }

    /// The first call takes time for each buffered row of the spans, so the event loop does not make it.
    pub fn moment(&mut self) -> Moment {
        if let Some(spans) = self.spans.take() {
            let Moment { buffer, view } = &self.moment;
            let frozen = view.frozen.as_ref().map(|it| Frozen { buffer: it.buffer.within(&spans), ..**it });
            let version = Arc::new(tables_within(&view.version, &spans));
            let view = View { frozen: frozen.map(Arc::new), version };
            self.moment = Moment { buffer: buffer.within(&spans), view };
        }
        self.moment.clone()
    }
}

fn tables_within(version: &Version, spans: &[(Space, Span)]) -> Version {
    let runs = |space| version.spaces[space as usize].iter().map(|run| run.within(space, spans)).collect();
    Version { spaces: SPACES.map(runs), ..Version::default() }
}
