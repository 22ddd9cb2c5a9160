//! Ways to make one answer of several approvers', so that nothing in it rests on a single liar.
//!
//! Choosing the most plausible of their records is not enough, since a liar can copy whatever is compared and invent
//! the rest. So each figure must lie between honest ones, and each name or text must be given twice.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use countersign_types::block::QUORUM;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;

/// How many approvers must say a thing. With fewer than three answers one is enough, so that a liar can hide nothing.
#[derive(Clone, Copy)]
pub struct Needed(pub usize);

impl Needed {
    pub fn among(answers: usize) -> Self {
        Self(if answers >= QUORUM { 2 } else { 1 })
    }

    /// The items that enough of the lists hold, each once.
    pub fn common<'a, T: PartialEq + Clone + 'a>(self, lists: impl IntoIterator<Item = &'a [T]>) -> Vec<T> {
        let (lists, mut common): (Vec<_>, _) = (lists.into_iter().collect(), Vec::new());
        // With two needed, each is also in an honest list, so the longest list need not be gone through.
        let mut by_length = lists.clone();
        by_length.sort_by_key(|list| list.len());
        by_length.truncate(lists.len().saturating_sub(self.0 - 1));
        for item in by_length.into_iter().flatten() {
            if !common.contains(item) && lists.iter().filter(|list| list.contains(item)).count() >= self.0 {
                common.push(item.clone());
            }
        }
        common
    }

    /// The value that most give, if that is enough.
    pub fn commonest<'a, T: PartialEq + 'a>(self, said: impl IntoIterator<Item = &'a T>) -> Option<&'a T> {
        let said: Vec<_> = said.into_iter().collect();
        let support = |value: &&T| said.iter().filter(|other| *other == value).count();
        said.iter().copied().max_by_key(support).filter(|value| support(value) >= self.0)
    }

    /// The worst that enough of them reach.
    pub fn worst<'a, T, K: Ord>(self, said: &[&'a T], badness: impl Fn(&T) -> K) -> Option<&'a T> {
        let mut sorted = said.to_vec();
        sorted.sort_by_key(|account| Reverse(badness(account)));
        sorted.get(self.0 - 1).copied()
    }

    /// `chosen`, which is one of `said`, with each field that too few others give replaced by one that enough do.
    pub fn corroborate<T: Serialize + DeserializeOwned + Default>(self, chosen: &T, said: &[&T]) -> T {
        // Fields stay text, since a `Value` cannot hold a snapshot's id.
        let fields = |record: &T| -> BTreeMap<String, Box<RawValue>> {
            serde_json::to_string(record)
                .and_then(|json| serde_json::from_str(&json))
                .expect("it is a record")
        };
        let (mut record, blank, said) =
            (fields(chosen), fields(&T::default()), Vec::from_iter(said.iter().copied().map(fields)));
        for (name, field) in &mut record {
            let given: Vec<String> =
                said.iter().filter_map(|other| Some(other.get(name)?.get().into())).collect();
            if given.iter().filter(|&other| other == field.get()).count() < self.0 {
                let number = |text: &String| text.parse::<u64>().ok();
                let figure = self.worst(&Vec::from_iter(&given), number).filter(|it| number(it).is_some());
                let text = figure.or(self.commonest(&given)).map_or(blank[name].get(), |text| text);
                *field = RawValue::from_string(text.into()).expect("it was a field");
            }
        }
        let json = serde_json::to_string(&record);
        json.and_then(|json| serde_json::from_str(&json)).expect("each field is that of some record")
    }
}
