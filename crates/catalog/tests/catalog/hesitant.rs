//! A store in memory at which an operation can be paused just before a request, and just after.

use std::cell::Cell;
use std::fmt;

use async_trait::async_trait;
use futures::StreamExt;
use futures::stream::BoxStream;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};

tokio::task_local! {
    /// How often the operation that is being watched has hesitated.
    pub(crate) static HESITATIONS: Cell<usize>;
}

#[derive(Debug, Default)]
pub(crate) struct Hesitant(InMemory);

async fn hesitate<T>(request: impl Future<Output = T>) -> T {
    let wait = || {
        _ = HESITATIONS.try_with(|count| count.set(count.get() + 1));
        tokio::task::yield_now()
    };
    wait().await;
    let answer = request.await;
    wait().await;
    answer
}

#[async_trait]
impl ObjectStore for Hesitant {
    async fn put_opts(&self, path: &Path, body: PutPayload, how: PutOptions) -> Result<PutResult> {
        hesitate(self.0.put_opts(path, body, how)).await
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        how: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        hesitate(self.0.put_multipart_opts(path, how)).await
    }

    async fn get_opts(&self, path: &Path, how: GetOptions) -> Result<GetResult> {
        hesitate(self.0.get_opts(path, how)).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.0.delete_stream(paths.then(|path| hesitate(async { path })).boxed())
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.0.list(prefix).then(|object| hesitate(async { object })).boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        hesitate(self.0.list_with_delimiter(prefix)).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, how: CopyOptions) -> Result<()> {
        hesitate(self.0.copy_opts(from, to, how)).await
    }
}

impl fmt::Display for Hesitant {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}
