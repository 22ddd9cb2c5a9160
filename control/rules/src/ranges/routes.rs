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
pub(crate) struct Routes {
    all: Vec<Route>,
    /// The place of the route that was removed last, which repeats the one before it. A rebuilt range takes it over, where
    /// closing it and opening it again would move megabytes.
    vacant: Option<usize>,
}

fn start(ranges: &[Range], id: RangeId) -> &[u8] {
    &ranges[id.0 as usize].start
}

impl Routes {
    pub fn new(ranges: &[Range]) -> Self {
        let existing = (0..).map(RangeId).zip(ranges).filter(|(_, range)| range.exists());
        let mut routes = Vec::with_capacity(ranges.len());
        routes.extend(existing.map(|(id, range)| Route::new(&range.start, id)));
        routes.sort_unstable_by_key(|route| (route.prefix(), start(ranges, route.id())));
        Self { all: routes, vacant: None }
    }

    pub fn len(&self) -> usize {
        self.all.len() - usize::from(self.vacant.is_some())
    }

    pub fn ids(&self) -> impl Iterator<Item = RangeId> {
        (0..self.len()).map(|position| self.all[position + self.vacancies_through(position)].id())
    }

    pub fn get(&self, position: usize) -> Option<RangeId> {
        self.all.get(position + self.vacancies_through(position)).map(|route| route.id())
    }

    fn vacancies_through(&self, place: usize) -> usize {
        usize::from(self.vacant.is_some_and(|vacant| vacant <= place))
    }

    /// The position of the range that begins at `key`, or else the position at which one would go.
    pub fn search(&self, ranges: &[Range], key: &[u8]) -> Result<usize, usize> {
        let position = |place| place - self.vacancies_through(place);
        self.place(ranges, key).map(position).map_err(position)
    }

    fn place(&self, ranges: &[Range], key: &[u8]) -> Result<usize, usize> {
        let sought = Route::new(key, RangeId(0));
        // Three probes at a time wait for memory together, where those of a binary search would wait in turn.
        let (mut first, mut length) = (0, self.all.len());
        while length > 3 {
            let quarter = length / 4;
            first +=
                quarter * (1..4).filter(|probe| self.all[first + probe * quarter].is_below(sought)).count();
            length -= 3 * quarter;
        }
        first += self.all[first..first + length].iter().filter(|route| route.is_below(sought)).count();
        if self.all.get(first).is_none_or(|route| route.prefix() != sought.prefix()) {
            return Err(first);
        }
        let by_key = |route: &Route| {
            route.prefix().cmp(&sought.prefix()).then_with(|| start(ranges, route.id()).cmp(key))
        };
        // A range's own first key would otherwise cost a second search, over half of the routes.
        if by_key(&self.all[first]).is_eq() {
            return Ok(first);
        }
        self.all[first..].binary_search_by(by_key).map(|at| first + at).map_err(|at| first + at)
    }

    pub fn insert(&mut self, ranges: &[Range], id: RangeId) {
        let key = start(ranges, id);
        let (Ok(position) | Err(position)) = self.search(ranges, key);
        let (route, place) = (Route::new(key, id), position + self.vacancies_through(position));
        match self.vacant.take_if(|vacant| *vacant == position) {
            Some(vacant) => self.all[vacant] = route,
            None => {
                self.all.insert(place, route);
                self.vacant = self.vacant.map(|vacant| vacant + usize::from(place < vacant));
            }
        }
    }

    pub fn remove(&mut self, ranges: &[Range], id: RangeId) {
        let Ok(position) = self.search(ranges, start(ranges, id)) else { return };
        if let Some(vacant) = self.vacant.take() {
            self.all.remove(vacant);
        }
        match position {
            0 => _ = self.all.remove(0),
            _ => (self.all[position], self.vacant) = (self.all[position - 1], Some(position)),
        }
    }
}

#[test]
fn routes_agree_with_a_sorted_list_after_any_five_changes() {
    let ranges = [b"a", b"b", b"c", b"d"].map(|key| Range { start: key[..].into(), ..Range::default() });
    for changes in 0..4_u32.pow(5) {
        let (mut routes, mut sorted) = (Routes::default(), Vec::new());
        for id in (0..4).chain((0..5).map(|step| changes >> (2 * step) & 3)).map(RangeId) {
            match sorted.binary_search(&id) {
                Ok(at) => routes.remove(&ranges, sorted.remove(at)),
                Err(at) => {
                    sorted.insert(at, id);
                    routes.insert(&ranges, id);
                }
            }
            assert!(
                routes.ids().eq(sorted.clone()) && (0..).map_while(|at| routes.get(at)).eq(sorted.clone())
            );
            for id in (0..4).map(RangeId) {
                assert_eq!(routes.search(&ranges, start(&ranges, id)), sorted.binary_search(&id));
            }
        }
    }
}
