//! Finds a key's range.

use countersign_types::RangeId;

use super::range::Range;

const PREFIX_BYTES: usize = 28;

/// The start of a range's first key, padded with zeros, and then its id, as one large number. Most searches end
/// here, inside one dense array and without a branch.
#[derive(Clone, Copy, Debug)]
struct Route {
    high: u128,
    low: u128,
}

impl Route {
    fn new(key: &[u8], id: RangeId) -> Self {
        let mut bytes = [[0; 16]; 2];
        let length = key.len().min(PREFIX_BYTES);
        bytes.as_flattened_mut()[..length].copy_from_slice(&key[..length]);
        let [high, low] = bytes.map(u128::from_be_bytes);
        Self { high, low: low | u128::from(id.0) }
    }

    fn id(self) -> RangeId {
        RangeId(self.low as u32)
    }

    fn prefix(self) -> (u128, u128) {
        (self.high, self.low >> u32::BITS)
    }

    fn is_below(self, other: Self) -> bool {
        self.high.borrowing_sub(other.high, self.low < other.low).1
    }
}

/// The existing ranges, in the order of their keys.
#[derive(Clone, Debug, Default)]
pub(crate) struct Routes(Vec<Route>);

fn start(ranges: &[Range], id: RangeId) -> &[u8] {
    &ranges[id.0 as usize].start
}

impl Routes {
    pub fn new(ranges: &[Range]) -> Self {
        let existing = (0..).map(RangeId).zip(ranges).filter(|(_, range)| range.exists());
        let mut routes = Vec::with_capacity(ranges.len());
        routes.extend(existing.map(|(id, range)| Route::new(&range.start, id)));
        routes.sort_unstable_by_key(|route| (route.prefix(), start(ranges, route.id())));
        Self(routes)
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn ids(&self) -> impl Iterator<Item = RangeId> {
        self.0.iter().map(|route| route.id())
    }

    pub fn get(&self, position: usize) -> Option<RangeId> {
        self.0.get(position).map(|route| route.id())
    }

    /// The position of the range that begins at `key`, or else the position at which one would go.
    pub fn search(&self, ranges: &[Range], key: &[u8]) -> Result<usize, usize> {
        let sought = Route::new(key, RangeId(0));
        // Three probes at a time wait for memory together, where those of a binary search would wait in turn.
        let (mut first, mut length) = (0, self.0.len());
        while length > 3 {
            let quarter = length / 4;
            first +=
                quarter * (1..4).filter(|probe| self.0[first + probe * quarter].is_below(sought)).count();
            length -= 3 * quarter;
        }
        first += self.0[first..first + length].iter().filter(|route| route.is_below(sought)).count();
        if self.0.get(first).is_none_or(|route| route.prefix() != sought.prefix()) {
            return Err(first);
        }
        let by_key = |route: &Route| {
            route.prefix().cmp(&sought.prefix()).then_with(|| start(ranges, route.id()).cmp(key))
        };
        self.0[first..].binary_search_by(by_key).map(|at| first + at).map_err(|at| first + at)
    }

    pub fn insert(&mut self, ranges: &[Range], id: RangeId) {
        let key = start(ranges, id);
        let (Ok(position) | Err(position)) = self.search(ranges, key);
        self.0.insert(position, Route::new(key, id));
    }

    pub fn remove(&mut self, ranges: &[Range], id: RangeId) {
        if let Ok(position) = self.search(ranges, start(ranges, id)) {
            self.0.remove(position);
        }
    }
}
