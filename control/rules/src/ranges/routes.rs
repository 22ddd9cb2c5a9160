//! Finds a key's range.

use countersign_types::RangeId;

use super::range::Range;

const PREFIX_BYTES: usize = 28;
/// So many routes lie in one page, and a search waits for all their cache lines together.
const FAN: usize = if cfg!(test) { 2 } else { 16 };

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
    /// Each has every [`FAN`]th route of the one before. A large map is in no cache, so a search costs what it touches.
    levels: Vec<Vec<Route>>,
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
        let mut routes = Self { all: routes, ..Self::default() };
        routes.index(0, usize::MAX);
        routes
    }

    /// Brings the levels up to date with the places from `first` to `last`, and with the length.
    fn index(&mut self, mut first: usize, mut last: usize) {
        let depth = self.all.len().saturating_sub(1).max(1).ilog(FAN);
        self.levels.truncate(depth as usize);
        if self.levels.len() < depth as usize {
            self.levels.resize(depth as usize, Vec::new());
            (first, last) = (0, usize::MAX);
        }
        let mut below = &self.all;
        for level in &mut self.levels {
            level.resize(below.len().div_ceil(FAN), below[0]);
            (first, last) = (first / FAN, (last / FAN).min(level.len() - 1));
            (first..=last).for_each(|place| level[place] = below[place * FAN]);
            below = level;
        }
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
        let first = self.levels.iter().rev().chain([&self.all]).fold(0_usize, |below, level| {
            let first = below.saturating_sub(1) * FAN;
            first + level[first..].iter().take(FAN).filter(|route| route.is_below(sought)).count()
        });
        if self.all.get(first).is_none_or(|route| route.prefix() != sought.prefix()) {
            return Err(first);
        }
        let by_key = |route: &Route| {
            route.prefix().cmp(&sought.prefix()).then_with(|| start(ranges, route.id()).cmp(key))
        };
        self.all[first..].binary_search_by(by_key).map(|at| first + at).map_err(|at| first + at)
    }

    pub fn insert(&mut self, ranges: &[Range], id: RangeId) {
        let key = start(ranges, id);
        let (Ok(position) | Err(position)) = self.search(ranges, key);
        let (route, place) = (Route::new(key, id), position + self.vacancies_through(position));
        match self.vacant.take_if(|vacant| *vacant == position) {
            Some(vacant) => {
                self.all[vacant] = route;
                self.index(vacant, vacant);
            }
            None => {
                self.all.insert(place, route);
                self.vacant = self.vacant.map(|vacant| vacant + usize::from(place < vacant));
                self.index(place, usize::MAX);
            }
        }
    }

    pub fn remove(&mut self, ranges: &[Range], id: RangeId) {
        let Ok(position) = self.search(ranges, start(ranges, id)) else { return };
        if let Some(vacant) = self.vacant.take() {
            self.all.remove(vacant);
            self.index(vacant, usize::MAX);
        }
        match position {
            0 => _ = self.all.remove(0),
            _ => (self.all[position], self.vacant) = (self.all[position - 1], Some(position)),
        }
        self.index(position, self.vacant.unwrap_or(usize::MAX));
    }
}

#[test]
fn routes_agree_with_a_sorted_list_after_any_five_changes() {
    let ranges =
        Vec::from_iter((b'a'..=b'f').map(|key| Range { start: [key][..].into(), ..Range::default() }));
    for changes in 0..6_u32.pow(5) {
        let (mut routes, mut sorted) = (Routes::default(), Vec::new());
        for id in (0..6).chain((0..5).map(|step| changes / 6_u32.pow(step) % 6)).map(RangeId) {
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
            for id in (0..6).map(RangeId) {
                assert_eq!(routes.search(&ranges, start(&ranges, id)), sorted.binary_search(&id));
            }
        }
    }
}
