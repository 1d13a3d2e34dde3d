//! Slices that the clones of a variable share until one of them writes.

use prefetch_index::prefetch_index;
use triomphe::Arc;

/// The slice, after copying it if a clone still shares it.
pub fn unshare<T: Clone>(shared: &mut Arc<[T]>) -> &mut [T] {
    if !shared.is_unique() {
        *shared = shared.iter().cloned().collect();
    }
    Arc::get_mut(shared).expect("no one else has it")
}

/// A write also reads the slice's reference count, which is stored just before it.
pub fn prefetch_shared<T>(shared: &[T], index: usize) {
    prefetch_index(shared, 0);
    prefetch_index(shared, index);
}
