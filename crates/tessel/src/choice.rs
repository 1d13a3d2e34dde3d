//! `or_else` over any number of branches. The branches are run one after another, and not nested,
//! so their number costs neither stack nor the compiler's recursion limit.

use crate::{Attempt, Tx};

impl Tx {
    /// Runs `branch`, and if that retries, undoes its writes and returns `None`.
    ///
    /// It turns any operation that waits into one that does not. As with
    /// [`or_else`](Self::or_else), what the branch read still counts.
    pub fn optional<T>(
        &self,
        branch: impl AsyncFnOnce(&Tx) -> Attempt<T>,
    ) -> impl Future<Output = Attempt<Option<T>>> {
        self.or_else(async |tx| branch(tx).await.map(Some), async |_| Ok(None))
    }

    /// Runs `branch` on each of `choices` in turn, until a run does not retry. Retries if they all
    /// do.
    ///
    /// For branches that are not alike there is [`or_else!`](crate::or_else).
    ///
    /// ```
    /// # #[tokio::main(flavor = "current_thread")]
    /// # async fn main() -> Result<(), Box<dyn std::error::Error>> {
    /// # let folder = tempfile::tempdir()?;
    /// # let tessel = tessel::Tessel::open(folder.path()).await?;
    /// let docks = [tessel.bag::<u32>().await?, tessel.bag().await?, tessel.bag().await?];
    /// tessel.atomically(async |tx| docks[2].put(tx, 7)).await?;
    /// let job = tessel.atomically(async |tx| {
    ///     tx.first_of(&docks, async |tx, dock| dock.take(tx).await).await
    /// });
    /// assert_eq!(job.await?, 7);
    /// # Ok(()) }
    /// ```
    pub fn first_of<C, T>(
        &self,
        choices: impl IntoIterator<Item = C>,
        branch: impl AsyncFnOnce(&Tx, C) -> Attempt<T> + Clone,
    ) -> impl Future<Output = Attempt<T>> {
        self.branching("`Tx::first_of`", async move {
            for choice in choices {
                let branch = branch.clone();
                if let Some(result) =
                    self.optional(async move |tx| branch(tx, choice).await).await?
                {
                    return Ok(result);
                }
            }
            self.retry()
        })
    }

    #[doc(hidden)]
    pub fn choosing<T>(
        &self,
        branches: impl AsyncFnOnce(&Tx) -> Attempt<T>,
    ) -> impl Future<Output = Attempt<T>> {
        self.branching("`or_else!`", async move { branches(self).await })
    }
}

/// [`Tx::or_else`] with any number of branches. It gives the result of the first that does not
/// retry.
///
/// ```
/// # #[tokio::main(flavor = "current_thread")]
/// # async fn main() -> Result<(), Box<dyn std::error::Error>> {
/// # let folder = tempfile::tempdir()?;
/// # let tessel = tessel::Tessel::open(folder.path()).await?;
/// let (rush, routine) = (tessel.bag::<u32>().await?, tessel.queue::<u32>().await?);
/// let job = tessel.atomically(async |tx| {
///     tessel::or_else!(
///         tx,
///         async |tx| rush.take(tx).await,
///         async |tx| routine.pop(tx).await,
///         async |_| Ok(0),
///     )
///     .await
/// });
/// assert_eq!(job.await?, 0);
/// # Ok(()) }
/// ```
#[macro_export]
macro_rules! or_else {
    ($tx:expr, $($branch:expr),+ $(,)?) => {
        $crate::Tx::choosing($tx, async |tx| {
            $(if let Some(result) = tx.optional($branch).await? {
                return Ok(result);
            })+
            tx.retry()
        })
    };
}
