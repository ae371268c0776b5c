use std::io;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Something is missing, fails its checksum, is malformed or is of another version. Trying again cannot help.
    #[error("the linked graph is damaged: {0}")]
    Damaged(String),
    /// The store did not answer. Trying again may help.
    #[error("the linked graph is unavailable: {0}")]
    Unavailable(String),
    #[error("the store has no room for the linked graph: {0}")]
    Full(String),
    /// See [`IfShort`](crate::read::IfShort).
    #[error("the query would be much faster with more memory")]
    WantsMemory,
    #[error("cannot write the answer: {0}")]
    Output(#[source] io::Error),
}

#[cold]
pub(crate) fn damaged(what: impl Into<String>) -> Error {
    Error::Damaged(what.into())
}

pub(crate) fn ensure(holds: bool, otherwise: &str) -> Result<(), Error> {
    if holds { Ok(()) } else { Err(damaged(otherwise)) }
}
