//! Encodes a command straight into a connection's buffer.

/// Appends one command to a buffer without allocating. The number of words comes first on the wire, so the caller
/// must know it in advance. [`CommandBuilder`](super::CommandBuilder) does not need that number.
pub struct CommandWriter<'a>(&'a mut Vec<u8>);

impl<'a> CommandWriter<'a> {
    /// Starts a command. The caller must then append exactly `arguments` words, including the command's name.
    #[inline]
    pub fn new(out: &'a mut Vec<u8>, arguments: usize) -> CommandWriter<'a> {
        let mut command = CommandWriter(out);
        command.header(b'*', arguments);
        command
    }

    /// Appends words whose number the caller will write separately.
    #[inline]
    pub fn without_header(out: &'a mut Vec<u8>) -> CommandWriter<'a> {
        CommandWriter(out)
    }

    /// Appends a word that may hold any bytes.
    #[inline]
    pub fn word(&mut self, word: impl AsRef<[u8]>) -> &mut Self {
        self.joined(&[word.as_ref()])
    }

    /// Appends each of the words.
    #[inline]
    pub fn words(&mut self, words: &[impl AsRef<[u8]>]) -> &mut Self {
        words.iter().fold(self, |command, word| command.word(word))
    }

    /// Appends a number in decimal.
    #[inline]
    pub fn number(&mut self, number: u64) -> &mut Self {
        self.word(itoa::Buffer::new().format(number))
    }

    /// Appends one word that is the concatenation of `parts`.
    #[inline]
    pub fn joined(&mut self, parts: &[&[u8]]) -> &mut Self {
        self.header(b'$', parts.iter().map(|part| part.len()).sum());
        parts.iter().for_each(|part| self.0.extend_from_slice(part));
        self.0.extend_from_slice(b"\r\n");
        self
    }

    #[inline]
    fn header(&mut self, marker: u8, length: usize) {
        let digit = |value: usize| b'0' + value as u8;
        match length {
            0..10 => self.0.extend_from_slice(&[marker, digit(length), b'\r', b'\n']),
            10..100 => {
                self.0.extend_from_slice(&[marker, digit(length / 10), digit(length % 10), b'\r', b'\n'])
            }
            _ => {
                self.0.push(marker);
                self.0.extend_from_slice(itoa::Buffer::new().format(length).as_bytes());
                self.0.extend_from_slice(b"\r\n");
            }
        }
    }
}
