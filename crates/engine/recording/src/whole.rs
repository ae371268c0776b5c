//! An [`ObjectStore`] made from just the two operations that a recording needs.

use std::fmt;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, Extensions, GetOptions, GetResult, GetResultPayload, ListResult,
    MultipartUpload, ObjectMeta, ObjectStore, PutMultipartOptions, PutOptions, PutPayload,
    PutResult, Result,
};

/// Reads, and perhaps writes, objects in one piece.
#[async_trait]
pub trait WholeObjects: fmt::Debug + fmt::Display + Send + Sync + Sized + 'static {
    async fn read(&self, path: &Path, hints: &Extensions) -> Result<Bytes>;

    async fn write(&self, _: &Path, _: Bytes) -> Result<()> {
        Err(unsupported("writing"))
    }

    /// A recorder's write, for a store that cares which `part` of the run it is.
    async fn write_part(&self, path: &Path, bytes: Bytes, _part: Part) -> Result<()> {
        self.write(path, bytes).await
    }

    fn into_store(self) -> Arc<dyn ObjectStore> {
        Arc::new(Adapter(self))
    }
}

/// What a recorder is writing. Among the extensions of a put, it asks for [`WholeObjects::write_part`].
#[derive(Clone, Copy, Debug)]
pub struct Part {
    pub kind: PartKind,
    /// Counts the recorder's saves. A chunk has the number of the first save that can name it. Only that
    /// one names a [copy](crate::Stamp::Copy). Any other chunk may first be named by a later save.
    pub save: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PartKind {
    Chunk,
    /// A manifest that guards against the recorder's death, and makes the newest events fit to be asked
    /// about. A store need keep it only until it has a later one.
    Interim,
    /// The manifest of a length.
    Length,
    /// A manifest after which its recorder writes no other, though the run may be cut short.
    Last,
}

impl From<Part> for PutOptions {
    fn from(part: Part) -> PutOptions {
        let mut options = PutOptions::default();
        options.extensions.insert(part);
        options
    }
}

#[derive(Debug)]
struct Adapter<T>(T);

#[async_trait]
impl<T: WholeObjects> ObjectStore for Adapter<T> {
    async fn put_opts(
        &self,
        path: &Path,
        payload: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        match options.extensions.get() {
            Some(&part) => self.0.write_part(path, payload.into(), part).await?,
            None => self.0.write(path, payload.into()).await?,
        }
        Ok(PutResult { e_tag: None, version: None, extensions: Default::default() })
    }

    async fn put_multipart_opts(
        &self,
        _: &Path,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        Err(unsupported("writing in parts"))
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        if options.range.is_some() {
            return Err(unsupported("reading a part"));
        }
        let bytes = self.0.read(path, &options.extensions).await?;
        let size = bytes.len() as u64;
        Ok(GetResult {
            payload: GetResultPayload::Stream(stream::iter([Ok(bytes)]).boxed()),
            meta: ObjectMeta {
                location: path.clone(),
                last_modified: Default::default(),
                size,
                e_tag: None,
                version: None,
            },
            range: 0..size,
            attributes: Default::default(),
            extensions: Default::default(),
        })
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        paths.and_then(async |_| Err(unsupported("deleting"))).boxed()
    }

    fn list(&self, _: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        stream::iter([Err(unsupported("listing"))]).boxed()
    }

    async fn list_with_delimiter(&self, _: Option<&Path>) -> Result<ListResult> {
        Err(unsupported("listing"))
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        Err(unsupported("copying"))
    }
}

impl<T: fmt::Display> fmt::Display for Adapter<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

fn unsupported(operation: &str) -> Error {
    Error::NotSupported { source: format!("{operation} is not possible here").into() }
}
