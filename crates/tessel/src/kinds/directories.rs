//! The lists of parts that a connection has read.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tessel_wire::{Value, VarId};

use super::ordered_map::old_order::Undoubted;
use super::ordered_map::whole::WholeLayout;
use super::record_map::layout::RecordLayout;
use super::spread::Directory;
use crate::{Attempt, Result, Tx};

/// A connection that has read more directories than this forgets them all, and reads them again.
const MAX_DIRECTORIES: usize = 4096;

/// The directories of spread maps and arrays, and the layouts of record maps and ordered maps.
#[derive(Default)]
pub(crate) struct Directories {
    pub(super) parts: Remembered<Directory>,
    pub(super) layouts: Remembered<RecordLayout>,
    pub(super) orders: Remembered<WholeLayout, [Value; 2]>,
    pub(super) undoubted: Mutex<Undoubted>,
}

/// The contents of some variables that change only when their collections are spread anew or altered. Each is stored as an `S`.
pub(super) struct Remembered<T, S = Value>(Mutex<HashMap<VarId, Memory<T, S>>>);

struct Memory<T, S> {
    /// See [`tessel_worker::Tx::layout_generation`].
    generation: Option<u64>,
    stored: S,
    content: Arc<T>,
}

impl<T, S> Default for Remembered<T, S> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T> Remembered<T> {
    /// What `var` holds. It is read only if it is not remembered, or may have changed.
    pub async fn get(
        &self,
        tx: &Tx,
        var: VarId,
        decode: impl FnOnce(&Value) -> Result<Arc<T>>,
    ) -> Attempt<Arc<T>> {
        let generation = tx.core.layout_generation()?;
        if let Some(known) = self.recall(var, generation) {
            return Ok(known);
        }
        let stored = Box::pin(tx.core.read_layout(var)).await?;
        Ok(self.remember(tx, var, generation, stored, decode)?)
    }
}

impl<T, S: PartialEq> Remembered<T, S> {
    /// What an attempt that has this generation may use without reading it.
    pub fn recall(&self, var: VarId, generation: Option<u64>) -> Option<Arc<T>> {
        self.find(var, |it| generation.is_some() && it.generation == generation)
    }

    /// What is remembered, however old it is.
    pub fn latest(&self, var: VarId) -> Option<Arc<T>> {
        self.find(var, |_| true)
    }

    /// Takes in what an attempt that has this generation has read, and returns what it must go by.
    pub fn remember(
        &self,
        tx: &Tx,
        var: VarId,
        generation: Option<u64>,
        stored: S,
        decode: impl FnOnce(&S) -> Result<Arc<T>>,
    ) -> Result<Arc<T>> {
        let content =
            self.find(var, |it| it.stored == stored).map_or_else(|| decode(&stored), Ok)?;
        let mut known = self.0.lock();
        if known.len() >= MAX_DIRECTORIES {
            known.clear();
        }
        if let Some(memory @ Memory { generation: Some(other), .. }) = known.get(&var) {
            match generation {
                // Another attempt has read it meanwhile, and this one must go by the same from now on.
                Some(own) if own <= *other => return Ok(memory.content.clone()),
                Some(_) => {}
                None if memory.stored == stored => return Ok(content),
                None => {
                    tx.core.end_layout_generation(*other);
                    return Ok(content);
                }
            }
        }
        known.insert(var, Memory { generation, stored, content: content.clone() });
        Ok(content)
    }

    fn find(&self, var: VarId, suits: impl FnOnce(&&Memory<T, S>) -> bool) -> Option<Arc<T>> {
        self.0.lock().get(&var).filter(suits).map(|it| it.content.clone())
    }
}
