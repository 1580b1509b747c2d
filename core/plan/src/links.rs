//! Finds the links in an encoded answer.

use liana_model::Version;
use liana_model::list::{Link, LinkPosition};
use liana_protocol::resp::{Parsed, ReplyReader};

/// The version and the count of the list in `reply`, and the links that it shows.
pub fn links_in_reply(reply: &[u8]) -> Parsed<(Version, u64, impl Iterator<Item = Parsed<Link<'_>>>)> {
    let mut reader = ReplyReader::new(reply);
    reader.array_of(3)?;
    let (version, count, length) = (reader.integer()?, reader.integer()?, reader.array()?);
    let link = move |_| {
        reader.array_of(3)?;
        let position = LinkPosition { id2: reader.integer()?, time: reader.integer()? };
        Ok(Link { position, data: reader.bulk()? })
    };
    Ok((version, count, (0..length).map(link)))
}
