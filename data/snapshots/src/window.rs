//! How many requests the driver keeps unanswered: as many as the cluster answers promptly.

use countersign_types::Millis;

use crate::limits::{PROMPT_FACTOR, PROMPT_MS, REPLIES_PER_REQUEST, REQUESTS, REQUESTS_PER_MEMBER};

#[derive(Default)]
pub struct Window {
    /// The room that replies have earned, in parts of a request.
    credit: usize,
    /// How many replies the first, smallest window has had, and the sum of their times. A busy or distant cluster is slow
    /// whatever the driver sends, so only a delay beyond theirs counts against it.
    first: (usize, Millis),
}

fn bounds(members: usize) -> [usize; 2] {
    [REQUESTS_PER_MEMBER.start(), REQUESTS_PER_MEMBER.end()]
        .map(|each| (each * members).clamp(*REQUESTS.start(), *REQUESTS.end()))
}

impl Window {
    pub fn requests(&self, members: usize) -> usize {
        let [least, most] = bounds(members);
        most.min(least + self.credit / REPLIES_PER_REQUEST)
    }

    pub fn note_reply(&mut self, took_ms: Millis, members: usize) {
        let [least, most] = bounds(members);
        if self.first.0 < least {
            self.first = (self.first.0 + 1, self.first.1 + took_ms);
        }
        let usual_ms = self.first.1 / self.first.0 as Millis;
        self.credit = match took_ms <= (PROMPT_FACTOR * usual_ms).clamp(*PROMPT_MS.start(), *PROMPT_MS.end())
        {
            true => (self.credit + 1).min((most - least) * REPLIES_PER_REQUEST),
            false => self.credit.saturating_sub(REPLIES_PER_REQUEST),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_opens_while_replies_are_prompt_and_closes_faster_when_they_are_not() {
        let mut window = Window::default();
        let mut after = |replies, took_ms| {
            (0..replies).for_each(|_| window.note_reply(took_ms, 450));
            window.requests(450)
        };
        assert_eq!([after(0, 1), after(4_000, 75), after(99_000, 1)], [7_200, 9_200, 14_400]);
        assert_eq!([after(4_000, 151), after(99_000, 999)], [10_400, 7_200]);
    }

    #[test]
    fn a_cluster_that_was_slow_from_the_start_gets_more_until_it_is_twice_as_slow() {
        for (first_ms, later_ms, requests) in [(165, 330, 14_400), (165, 331, 7_200), (500, 500, 7_200)] {
            let mut window = Window::default();
            (0..7_200).for_each(|_| window.note_reply(first_ms, 450));
            (0..99_000).for_each(|_| window.note_reply(later_ms, 450));
            assert_eq!(window.requests(450), requests);
        }
    }
}
