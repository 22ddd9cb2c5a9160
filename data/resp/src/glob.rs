//! The patterns of `SCAN ... MATCH` and `CONFIG GET`: `*`, `?`, `[a-z]`, `[^a]`, and `\` to quote.

/// Matching a key can cost its length times the number of tokens, on the thread that serves every client.
pub(crate) const MAX_TOKENS: usize = 128;

#[derive(Debug)]
enum Token {
    Star,
    /// One byte, of those whose entry is true.
    Class(Box<[bool; 256]>),
}

#[derive(Debug)]
pub(crate) struct Glob {
    /// The literal bytes before the first wildcard.
    prefix: Vec<u8>,
    tokens: Vec<Token>,
}

impl Glob {
    /// Fails if more than [`MAX_TOKENS`] follow the literal prefix.
    pub(crate) fn new(mut pattern: &[u8]) -> Option<Self> {
        let mut glob = Self { prefix: Vec::new(), tokens: Vec::new() };
        while let Some(&byte) = pattern.split_off_first() {
            match byte {
                b'*' => glob.tokens.push(Token::Star),
                b'?' => glob.tokens.push(Token::Class(Box::new([true; 256]))),
                b'[' => glob.tokens.push(read_class(&mut pattern)),
                b'\\' => glob.push_literal(pattern.split_off_first().copied().unwrap_or(byte)),
                _ => glob.push_literal(byte),
            }
            if glob.tokens.len() > MAX_TOKENS {
                return None;
            }
        }
        Some(glob)
    }

    pub(crate) fn bytes(&self) -> usize {
        self.prefix.len() + self.tokens.len() * size_of::<[bool; 256]>()
    }

    /// What every match begins with.
    pub(crate) fn prefix(&self) -> &[u8] {
        &self.prefix
    }

    /// On a mismatch only the latest star takes another byte. Earlier stars never need to, so there is no
    /// exponential case.
    pub(crate) fn matches(&self, text: &[u8]) -> bool {
        let Some(mut text) = text.strip_prefix(&self.prefix[..]) else { return false };
        let mut tokens = &self.tokens[..];
        let mut after_star = None;
        loop {
            match (tokens, text) {
                ([], []) | ([Token::Star], _) => return true,
                ([Token::Star, rest @ ..], _) => (tokens, after_star) = (rest, Some((rest, text))),
                ([Token::Class(accepts), rest @ ..], [byte, unread @ ..]) if accepts[usize::from(*byte)] => {
                    (tokens, text) = (rest, unread);
                }
                _ => match after_star {
                    Some((rest, [_, unread @ ..])) => {
                        (tokens, text, after_star) = (rest, unread, Some((rest, unread)));
                    }
                    _ => return false,
                },
            }
        }
    }

    fn push_literal(&mut self, byte: u8) {
        if self.tokens.is_empty() {
            self.prefix.push(byte);
        } else {
            self.tokens.push(Token::Class(Box::new(std::array::from_fn(|other| other == usize::from(byte)))));
        }
    }
}

/// Reads what follows `[`. As in Valkey, a class that is never closed runs to the end of the pattern.
fn read_class(pattern: &mut &[u8]) -> Token {
    let negated = pattern.first() == Some(&b'^');
    *pattern = &pattern[usize::from(negated)..];
    let mut accepts = Box::new([negated; 256]);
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
    Token::Class(accepts)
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

    #[test]
    fn many_stars_do_not_take_exponential_time() {
        let pattern = "*a".repeat(MAX_TOKENS / 2 - 1) + "*b";
        assert!(!Glob::new(pattern.as_bytes()).unwrap().matches(&[b'a'; 4096]));
        assert!(Glob::new((pattern + "c").as_bytes()).is_none());
    }
}
