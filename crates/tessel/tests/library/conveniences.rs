//! What makes the library pleasant to use: errors and keys.

use tessel::{Attempt, TMap, Tx};

use crate::support::*;

#[derive(Debug, PartialEq, thiserror::Error)]
#[error("the shelf is locked")]
struct Locked;

#[tokio::test]
async fn a_question_mark_takes_any_kind_of_error_and_applies_nothing() {
    let (tessel, _folder) = alone().await;
    let var = tessel.var(0).await.unwrap();
    let body = async |tx: &Tx, kind: &str| -> Attempt<()> {
        var.write(tx, 1)?;
        match kind {
            "own" => Err(Locked)?,
            "anyhow" => Err(anyhow::Error::from(Locked))?,
            "boxed" => Err(Box::<dyn std::error::Error + Send + Sync>::from(Locked))?,
            "context" => Err(anyhow::Error::from(Locked).context("while picking"))?,
            _ => Err("it is a holiday".to_owned())?,
        }
    };
    for kind in ["own", "anyhow", "boxed"] {
        let error = tessel.atomically(async |tx| body(tx, kind).await).await.unwrap_err();
        assert_eq!(error.downcast_ref(), Some(&Locked), "{kind}");
        let caught = tessel.atomically(async |tx| tx.catch(async |tx| body(tx, kind).await).await);
        assert_eq!(caught.await.unwrap(), Err(Locked), "{kind}");
    }
    for (kind, words) in
        [("context", "while picking: the shelf is locked"), ("text", "it is a holiday")]
    {
        let error = tessel.atomically(async |tx| body(tx, kind).await).await.unwrap_err();
        assert_eq!(format!("{:#}", anyhow::Error::from(error)), words);
    }
    assert_eq!(get(&tessel, &var).await, 0);
}

#[tokio::test]
async fn a_borrowed_key_finds_the_same_entry_as_an_owned_one() {
    let (tessel, _folder) = alone().await;
    let names: TMap<String, u32> = tessel.tmap().await.unwrap();
    let routes: TMap<Vec<u8>, u32> = tessel.tmap().await.unwrap();
    let found = tessel.atomically(async |tx| {
        names.insert(tx, "ann", 1).await?;
        routes.insert(tx, vec![1, 200], 2).await?;
        let owned = "ann".to_owned();
        Ok([
            names.get(tx, &owned).await?,
            names.get(tx, owned).await?,
            names.remove(tx, "ann").await?,
            routes.get(tx, &[1, 200][..]).await?,
        ])
    });
    assert_eq!(found.await.unwrap(), [1, 1, 1, 2].map(Some));
}
