//! Gives the quotes and escapes of an inline command the meaning that they have in Redis.

const UNBALANCED: &str = "unbalanced quotes in request";

/// Whether the line's words may be more than the pieces between its blanks.
pub(super) fn needs_unquoting(line: &[u8]) -> bool {
    line.iter().any(|&byte| is_quote(byte) || is_space(byte) != ends_word(byte))
}

/// The words of a line for which [`Framing::Quoted`](super::Framing::Quoted) was returned. After an error, the
/// connection must be closed with that message, since the next line may be the rest of a value.
pub fn unquote(mut line: &[u8]) -> Result<Vec<Vec<u8>>, &'static str> {
    let mut words = Vec::new();
    while let Some(start) = line.iter().position(|&byte| !is_space(byte)) {
        let bare = line[start..].iter().take_while(|&&byte| !ends_word(byte) && !is_quote(byte));
        let mut word: Vec<u8> = bare.copied().collect();
        line = &line[start + word.len()..];
        if let Some((&quote, rest)) = line.split_first().filter(|&(&first, _)| is_quote(first)) {
            line = take_quoted(quote, rest, &mut word).ok_or(UNBALANCED)?;
        }
        words.push(word);
    }
    Ok(words)
}

/// Appends the text before the closing quote to `word`, and returns what follows. That quote must end the word.
fn take_quoted<'a>(quote: u8, mut text: &'a [u8], word: &mut Vec<u8>) -> Option<&'a [u8]> {
    loop {
        let (byte, length) = match (quote, text) {
            (_, []) => return None,
            (b'"', [b'\\', b'x', high, low, ..]) => hex_byte(*high, *low).map_or((b'x', 2), |byte| (byte, 4)),
            (b'"', [b'\\', letter, ..]) => (escaped(*letter), 2),
            (b'\'', [b'\\', b'\'', ..]) => (b'\'', 2),
            (_, [first, rest @ ..]) if *first == quote => {
                return rest.first().is_none_or(|&next| is_space(next)).then_some(rest);
            }
            (_, [first, ..]) => (*first, 1),
        };
        word.push(byte);
        text = &text[length..];
    }
}

fn hex_byte(high: u8, low: u8) -> Option<u8> {
    Some((char::from(high).to_digit(16)? * 16 + char::from(low).to_digit(16)?) as u8)
}

fn escaped(letter: u8) -> u8 {
    match letter {
        b'n' => b'\n',
        b'r' => b'\r',
        b't' => b'\t',
        b'a' => 0x07,
        b'b' => 0x08,
        other => other,
    }
}

pub(super) fn is_quote(byte: u8) -> bool {
    matches!(byte, b'"' | b'\'')
}

fn ends_word(byte: u8) -> bool {
    matches!(byte, b' ' | b'\t' | b'\r' | b'\n')
}

/// Redis skips a vertical tab or a form feed between words, but keeps one inside a word.
fn is_space(byte: u8) -> bool {
    ends_word(byte) || matches!(byte, 0x0b | 0x0c)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quotes_and_escapes_mean_what_they_do_in_redis() {
        let cases: [(&str, &[&[u8]]); 7] = [
            (r#"a '{"name":"Ada"}' "two words""#, &[b"a", br#"{"name":"Ada"}"#, b"two words"]),
            (r#""" ''"#, &[b"", b""]),
            (r#""\n\r\t\a\b\\\"\q""#, &[b"\n\r\t\x07\x08\\\"q"]),
            (r#""\x00\xfF\xg1\x1""#, &[b"\x00\xffxg1x1"]),
            (r"'it\'s \n' bare\n", &[br"it's \n", br"bare\n"]),
            ("key=\"a b\"\r\n", &[b"key=a b"]),
            ("\x0ca\x0cb \x0b", &[b"a\x0cb"]),
        ];
        for (line, words) in cases {
            assert_eq!(unquote(line.as_bytes()).unwrap(), words, "{line}");
        }
    }

    #[test]
    fn a_quote_must_be_closed_at_the_end_of_a_word() {
        for line in ["it's\r\n", r#"{"name":"Ada"}"#, r#""a\""#, "\"a\\\r\n", "'a''b'", r"'a\\'"] {
            assert_eq!(unquote(line.as_bytes()), Err(UNBALANCED), "{line}");
        }
    }
}
