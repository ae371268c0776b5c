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

    /// For a manifest after which its recorder writes no other, though the run may be cut short.
    async fn write_last(&self, path: &Path, manifest: Bytes) -> Result<()> {
        self.write(path, manifest).await
    }

    fn into_store(self) -> Arc<dyn ObjectStore> {
        Arc::new(Adapter(self))
    }
}

/// Among the extensions of a put, it asks for [`WholeObjects::write_last`].
#[derive(Clone, Copy, Debug)]
pub(crate) struct LastManifest;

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
            Some(LastManifest) => self.0.write_last(path, payload.into()).await?,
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
