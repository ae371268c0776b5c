//! One of a summary's arrays, which either was made in memory or lies in a mapped file.
#![expect(unsafe_code, reason = "reading must cost what reading a slice does, whoever owns it")]

use std::{
    fmt,
    ops::{Deref, DerefMut},
    ptr::NonNull,
};

use bytemuck::{Pod, pod_collect_to_vec, try_cast_slice};
use bytes::Bytes;

pub struct Column<T> {
    /// Points into `owner`, whose contents stay in place when the column moves.
    items: NonNull<[T]>,
    owner: Owner<T>,
}

enum Owner<T> {
    Vec(Vec<T>),
    Bytes { _kept_alive: Bytes },
}

// SAFETY: `items` is only a view of `owner`, which can be sent if the items can.
unsafe impl<T: Send + Sync> Send for Column<T> {}
// SAFETY: a shared column only reads.
unsafe impl<T: Sync> Sync for Column<T> {}

impl<T: Pod> Column<T> {
    /// Copies the bytes only if they are not aligned. `None` unless they are whole items.
    pub(crate) fn borrowing(bytes: Bytes) -> Option<Column<T>> {
        if !bytes.len().is_multiple_of(size_of::<T>()) {
            return None;
        }
        Some(match try_cast_slice::<u8, T>(&bytes).map(NonNull::from) {
            Ok(items) => Column { items, owner: Owner::Bytes { _kept_alive: bytes } },
            Err(_) => pod_collect_to_vec(&bytes).into(),
        })
    }

    /// Changes the length of a column that is still being made.
    pub(crate) fn edit(&mut self, change: impl FnOnce(&mut Vec<T>)) {
        let Owner::Vec(mut items) = std::mem::take(self).owner else {
            panic!("a mapped column cannot change");
        };
        change(&mut items);
        *self = items.into();
    }
}

impl<T> From<Vec<T>> for Column<T> {
    fn from(mut items: Vec<T>) -> Column<T> {
        let first = NonNull::new(items.as_mut_ptr()).expect("a vector's pointer is never null");
        Column {
            items: NonNull::slice_from_raw_parts(first, items.len()),
            owner: Owner::Vec(items),
        }
    }
}

impl<T> Deref for Column<T> {
    type Target = [T];

    #[inline(always)]
    fn deref(&self) -> &[T] {
        // SAFETY: `owner` keeps the items alive, and only `&mut self` can change them.
        unsafe { self.items.as_ref() }
    }
}

impl<T> DerefMut for Column<T> {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut [T] {
        assert!(matches!(self.owner, Owner::Vec(_)), "a mapped column cannot change");
        // SAFETY: the items are those of a vector that nothing else can reach.
        unsafe { self.items.as_mut() }
    }
}

impl<T> Default for Column<T> {
    fn default() -> Column<T> {
        Vec::new().into()
    }
}

impl<T: PartialEq> PartialEq for Column<T> {
    fn eq(&self, other: &Column<T>) -> bool {
        self[..] == other[..]
    }
}

impl<T: Eq> Eq for Column<T> {}

impl<T: fmt::Debug> fmt::Debug for Column<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self[..].fmt(formatter)
    }
}
