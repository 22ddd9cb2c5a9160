//! Checks that operations on any keys have one order, which keeps to real time.
//!
//! The caller says which must come before which, as far as their answers show. One order exists exactly if those
//! demands, with real time's, form no cycle. The order of the calls to `begin` and `end` is the only clock.

/// One operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Operation(usize);

#[derive(Debug, Default)]
pub struct Order {
    /// For each operation, those that must follow it. Each end counts as an operation too. The ends form a chain, so
    /// real time takes three demands for an operation, and not one for each that has ended before it.
    followers: Vec<Vec<Operation>>,
    last_end: Option<Operation>,
}

impl Order {
    pub fn begin(&mut self) -> Operation {
        let operation = Operation(self.followers.len());
        self.followers.push(Vec::new());
        self.last_end.into_iter().for_each(|end| self.demand(end, operation));
        operation
    }

    /// For an operation that has certainly taken effect by now.
    pub fn end(&mut self, operation: Operation) {
        let end = self.begin();
        self.demand(operation, end);
        self.last_end = Some(end);
    }

    /// An operation may have seen its own effect.
    pub fn demand(&mut self, earlier: Operation, later: Operation) {
        if earlier != later {
            self.followers[earlier.0].push(later);
        }
    }

    /// The first operation that has no place, if no order meets all demands.
    pub fn first_misfit(&self) -> Option<Operation> {
        let mut unmet = vec![0_usize; self.followers.len()];
        self.followers.iter().flatten().for_each(|later| unmet[later.0] += 1);
        let mut placed = Vec::from_iter((0..unmet.len()).filter(|&at| unmet[at] == 0));
        while let Some(earlier) = placed.pop() {
            for &Operation(later) in &self.followers[earlier] {
                unmet[later] -= 1;
                placed.extend((unmet[later] == 0).then_some(later));
            }
        }
        unmet.iter().position(|&count| count > 0).map(Operation)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_operations_that_overlap_may_take_effect_in_either_order() {
        for overlap in [true, false] {
            let mut order = Order::default();
            let [first, bystander] = [order.begin(), order.begin()];
            (!overlap).then(|| order.end(first));
            order.end(bystander);
            let second = order.begin();
            order.demand(second, first);
            assert_eq!(order.first_misfit(), (!overlap).then_some(first));
        }
    }

    #[test]
    fn two_readers_may_not_see_two_writes_in_opposite_orders() {
        let mut order = Order::default();
        let [one, other, reader, rival] = [(); 4].map(|()| order.begin());
        [(one, reader), (reader, other), (other, rival)].into_iter().for_each(|it| order.demand(it.0, it.1));
        assert_eq!(order.first_misfit(), None);
        order.demand(rival, one);
        assert_eq!(order.first_misfit(), Some(one));
    }
}
