//! Keys that operators copy from what a command or the console has printed.

/// A backslash that begins no escape stands for itself.
pub fn unescape(text: &[u8]) -> Vec<u8> {
    let (mut key, mut rest) = (Vec::new(), text);
    loop {
        let mut escaped = [0];
        let (byte, length) = match *rest {
            [] => return key,
            [b'\\', b'x', high, low, ..] if hex::decode_to_slice([high, low], &mut escaped).is_ok() => {
                (escaped[0], 4)
            }
            [b'\\', b'n', ..] => (b'\n', 2),
            [b'\\', b'r', ..] => (b'\r', 2),
            [b'\\', b't', ..] => (b'\t', 2),
            [b'\\', byte @ (b'\\' | b'\'' | b'"'), ..] => (byte, 2),
            [byte, ..] => (byte, 1),
        };
        key.push(byte);
        rest = &rest[length..];
    }
}
