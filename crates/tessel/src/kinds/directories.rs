//! The lists of parts that a connection has read.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tessel_wire::{Value, VarId};

use super::ordered_map::layout::OrderedLayout;
use super::ordered_map::old_order::Undoubted;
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
    pub(super) orders: Remembered<OrderedLayout>,
    pub(super) undoubted: Mutex<Undoubted>,
}

/// The contents of some variables that change only when their collections are spread anew or altered.
pub(super) struct Remembered<T: ?Sized>(Mutex<HashMap<VarId, Memory<T>>>);

struct Memory<T: ?Sized> {
    /// See [`tessel_worker::Tx::layout_generation`].
    generation: Option<u64>,
    stored: Value,
    content: Arc<T>,
}

impl<T: ?Sized> Default for Remembered<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T: ?Sized> Remembered<T> {
    /// What `var` holds. It is read only if it is not remembered, or may have changed.
    pub async fn get(
        &self,
        tx: &Tx,
        var: VarId,
        decode: impl FnOnce(&Value) -> Result<Arc<T>>,
    ) -> Attempt<Arc<T>> {
        let generation = tx.core.layout_generation()?;
        if let Some(known) =
            self.find(var, |it| generation.is_some() && it.generation == generation)
        {
            return Ok(known);
        }
        let stored = Box::pin(tx.core.read_layout(var)).await?;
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

    fn find(&self, var: VarId, suits: impl FnOnce(&&Memory<T>) -> bool) -> Option<Arc<T>> {
        self.0.lock().get(&var).filter(suits).map(|it| it.content.clone())
    }
}
