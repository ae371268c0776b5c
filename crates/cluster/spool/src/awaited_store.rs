//! A store for a recorder that begins before its folder has been made.

use std::{fmt, sync::Arc};

use bytes::Bytes;
use contrail_recording::{Part, WholeObjects};
use object_store::{Extensions, ObjectStore, ObjectStoreExt, path::Path};
use tokio::sync::SetOnce;

/// Its writes wait until it has the folder's store, or fail with the reason why there is none.
#[derive(Clone, Debug, Default)]
pub struct AwaitedStore(pub Arc<SetOnce<Result<Arc<dyn ObjectStore>, String>>>);

#[async_trait::async_trait]
impl WholeObjects for AwaitedStore {
    async fn read(&self, path: &Path, _: &Extensions) -> object_store::Result<Bytes> {
        let Some(Ok(store)) = self.0.get() else {
            let source = "its folder has not been made".into();
            return Err(object_store::Error::NotFound { path: path.to_string(), source });
        };
        store.get(path).await?.bytes().await
    }

    async fn write_part(&self, path: &Path, bytes: Bytes, part: Part) -> object_store::Result<()> {
        match self.0.wait().await {
            Ok(store) => store.put_opts(path, bytes.into(), part.into()).await.map(drop),
            Err(reason) => {
                Err(object_store::Error::Generic { store: "folder", source: reason.clone().into() })
            }
        }
    }
}

impl fmt::Display for AwaitedStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("the recorder's folder")
    }
}
