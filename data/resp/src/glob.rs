//! The patterns of `SCAN ... MATCH` and `CONFIG GET`: `*`, `?`, `[a-z]`, `[^a]`, and `\` to quote.

/// Each token that takes a byte has one bit in the matcher's state.
pub(crate) const MAX_TOKENS: usize = u128::BITS as usize;

/// It follows all the ways of matching at once, so a key costs the same few steps a byte whatever the pattern is.
#[derive(Debug)]
pub(crate) struct Glob {
    /// The literal bytes before the first wildcard.
    prefix: Vec<u8>,
    /// For each byte, the tokens that take it. Stars do not count as tokens here.
    takers: Box<[u128; 256]>,
    /// The bit of the last token, or 0.
    last: u128,
    /// Whether a star comes before the first token, and which tokens have one after them.
    begins_with_star: bool,
    starred: u128,
}

impl Glob {
    /// Fails if more than [`MAX_TOKENS`] follow the literal prefix.
    pub(crate) fn new(mut pattern: &[u8]) -> Option<Self> {
        let takers = Box::new([0; 256]);
        let mut glob = Self { prefix: Vec::new(), takers, last: 0, begins_with_star: false, starred: 0 };
        let mut tokens = 0;
        while let Some(&byte) = pattern.split_off_first() {
            let literal =
                if byte == b'\\' { pattern.split_off_first().copied().unwrap_or(byte) } else { byte };
            if tokens == 0 && !b"*?[".contains(&byte) {
                glob.prefix.push(literal);
                continue;
            }
            tokens = Some(tokens + 1).filter(|&tokens| tokens <= MAX_TOKENS)?;
            let accepts = match byte {
                b'*' => {
                    glob.begins_with_star |= glob.last == 0;
                    glob.starred |= glob.last;
                    continue;
                }
                b'?' => [true; 256],
                b'[' => read_class(&mut pattern),
                _ => std::array::from_fn(|other| other == usize::from(literal)),
            };
            glob.last = (glob.last << 1).max(1);
            glob.takers
                .iter_mut()
                .zip(accepts)
                .filter(|it| it.1)
                .for_each(|(takers, _)| *takers |= glob.last);
        }
        Some(glob)
    }

    pub(crate) fn bytes(&self) -> usize {
        self.prefix.len() + size_of_val(&*self.takers)
    }

    /// What every match begins with.
    pub(crate) fn prefix(&self) -> &[u8] {
        &self.prefix
    }

    pub(crate) fn matches(&self, text: &[u8]) -> bool {
        let Some(text) = text.strip_prefix(&self.prefix[..]) else { return false };
        // A bit is set if the text so far matches the pattern up to that token, with any star after it.
        let (mut reached, mut is_at_start) = (0, true);
        for &byte in text {
            reached = (reached << 1 | u128::from(is_at_start)) & self.takers[usize::from(byte)]
                | reached & self.starred;
            is_at_start &= self.begins_with_star;
        }
        if self.last == 0 { is_at_start } else { reached & self.last != 0 }
    }
}

/// Reads what follows `[`. As in Valkey, a class that is never closed runs to the end of the pattern.
fn read_class(pattern: &mut &[u8]) -> [bool; 256] {
    let negated = pattern.first() == Some(&b'^');
    *pattern = &pattern[usize::from(negated)..];
    let mut accepts = [negated; 256];
    loop {
        let (low, high, rest) = match *pattern {
            [] | [b']', ..] => break,
            [b'\\', byte, rest @ ..] => (byte, byte, rest),
            [from, b'-', to, rest @ ..] => (from.min(to), from.max(to), rest),
            [byte, rest @ ..] => (byte, byte, rest),
        };
        accepts[usize::from(*low)..=usize::from(*high)].fill(!negated);
        *pattern = rest;
    }
    pattern.split_off_first();
    accepts
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn patterns_match_as_in_valkey() {
        for (pattern, prefix, matching, other) in [
            ("abc", "abc", "abc", "abcd"),
            ("a*", "a", "a", "ba"),
            ("a?c", "a", "abc", "ac"),
            ("*b*c", "", "abcbc", "abcb"),
            ("a**", "a", "a", ""),
            ("x[c-a0]", "x", "xb", "xd"),
            ("[^a-c]", "", "d", "b"),
            ("[\\]]", "", "]", "\\"),
            ("[ab", "", "b", "[ab"),
            ("a\\*b\\", "a*b\\", "a*b\\", "axb\\"),
        ] {
            let glob = Glob::new(pattern.as_bytes()).unwrap();
            assert_eq!(glob.prefix(), prefix.as_bytes());
            assert!(glob.matches(matching.as_bytes()), "{pattern} misses {matching}");
            assert!(!glob.matches(other.as_bytes()), "{pattern} matches {other}");
        }
    }

    /// Tries every length for each star.
    fn matches_slowly(pattern: &[u8], text: &[u8]) -> bool {
        match pattern {
            [] => text.is_empty(),
            [b'*', rest @ ..] => (0..=text.len()).any(|taken| matches_slowly(rest, &text[taken..])),
            [own, rest @ ..] => {
                text.first().is_some_and(|byte| [*byte, b'?'].contains(own))
                    && matches_slowly(rest, &text[1..])
            }
        }
    }

    proptest::proptest! {
        #[test]
        fn it_agrees_with_a_search(pattern in "[ab*?]{0,5}", text in "[ab]{0,5}") {
            let (pattern, text) = (pattern.as_bytes(), text.as_bytes());
            assert_eq!(Glob::new(pattern).unwrap().matches(text), matches_slowly(pattern, text));
        }
    }

    #[test]
    fn many_stars_do_not_take_exponential_time() {
        let pattern = "*a".repeat(MAX_TOKENS / 2 - 1) + "*b";
        assert!(!Glob::new(pattern.as_bytes()).unwrap().matches(&[b'a'; 4096]));
        assert!(Glob::new((pattern + "c").as_bytes()).is_none());
    }
}
