//! A map by handle that keeps a table's rows together.
//!
//! A backlog has millions of handles, and in one hash table each look-up would wait for memory twice. But a row's
//! handles come and go together. So only the table is hashed, and a row is a short list that shares a few cache lines.

use alloy_primitives::map::HashMap;
use veilpay_protocol::Handle;

pub struct HandleMap<V> {
    tables: HashMap<TableKey, Table<V>>,
    others: HashMap<Handle, V>,
    len: usize,
}

struct Table<V> {
    /// The footer is first. Each value has the rest of its handle: the step and the shape.
    rows: Vec<Vec<(u64, V)>>,
    len: usize,
}

/// A payment has 27 handles in its row, and not all at once.
const FIRST_ROOM_IN_A_ROW: usize = 14;

/// A table's id, in words, which are quicker to hash and compare than its 23 bytes.
type TableKey = (u64, u64, u64);

#[inline]
fn split(handle: Handle) -> Option<(TableKey, usize, u64)> {
    let word = |index: usize| u64::from_be_bytes(handle.0.as_chunks().0[index]);
    Some(((word(0), word(1), word(2) >> 8), handle.row()?.wrapping_add(1).into(), word(3)))
}

impl<V> Default for HandleMap<V> {
    fn default() -> Self {
        Self { tables: HashMap::default(), others: HashMap::default(), len: 0 }
    }
}

impl<V> HandleMap<V> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn contains(&self, handle: Handle) -> bool {
        self.get(handle).is_some()
    }

    pub fn get(&self, handle: Handle) -> Option<&V> {
        let Some((table, row, rest)) = split(handle) else { return self.others.get(&handle) };
        self.tables.get(&table)?.rows.get(row)?.iter().find(|it| it.0 == rest).map(|it| &it.1)
    }

    pub fn get_mut(&mut self, handle: Handle) -> Option<&mut V> {
        let Some((table, row, rest)) = split(handle) else { return self.others.get_mut(&handle) };
        self.tables.get_mut(&table)?.rows.get_mut(row)?.iter_mut().find(|it| it.0 == rest).map(|it| &mut it.1)
    }

    /// A handle that names a late row makes room for all before it, so insert only those that the ledger has.
    pub fn insert(&mut self, handle: Handle, value: V) -> Option<V> {
        let previous = match split(handle) {
            Some((table, row, rest)) => self
                .tables
                .entry(table)
                .or_insert(Table { rows: Vec::new(), len: 0 })
                .insert(row, rest, value),
            None => self.others.insert(handle, value),
        };
        self.len += usize::from(previous.is_none());
        previous
    }

    pub fn remove(&mut self, handle: Handle) -> Option<V> {
        let removed = if let Some((id, row, rest)) = split(handle) {
            let table = self.tables.get_mut(&id)?;
            let removed = table.remove(row, rest)?;
            if table.len == 0 {
                self.tables.remove(&id);
            }
            removed
        } else {
            let removed = self.others.remove(&handle)?;
            if self.others.capacity() > 8 * self.others.len().max(1024) {
                self.others.shrink_to_fit();
            }
            removed
        };
        self.len -= 1;
        Some(removed)
    }

    pub fn retain(&mut self, keeps: impl Fn(&V) -> bool) {
        self.others.retain(|_, value| keeps(value));
        self.tables.retain(|_, table| {
            table.rows.iter_mut().for_each(|row| row.retain(|(_, value)| keeps(value)));
            table.len = table.rows.iter().map(Vec::len).sum();
            table.len > 0
        });
        self.len = self.others.len() + self.tables.values().map(|table| table.len).sum::<usize>();
    }
}

impl<V> Table<V> {
    fn insert(&mut self, row: usize, rest: u64, value: V) -> Option<V> {
        if self.rows.len() <= row {
            self.rows.resize_with(row + 1, Vec::new);
        }
        let row = &mut self.rows[row];
        if let Some(known) = row.iter_mut().find(|it| it.0 == rest) {
            return Some(std::mem::replace(&mut known.1, value));
        }
        if row.capacity() == 0 {
            row.reserve_exact(FIRST_ROOM_IN_A_ROW);
        }
        row.push((rest, value));
        self.len += 1;
        None
    }

    fn remove(&mut self, row: usize, rest: u64) -> Option<V> {
        let row = self.rows.get_mut(row)?;
        let (_, value) = row.swap_remove(row.iter().position(|it| it.0 == rest)?);
        if row.is_empty() {
            *row = Vec::new();
        }
        self.len -= 1;
        Some(value)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use veilpay_protocol::B256;

    use super::*;

    #[test]
    fn it_agrees_with_a_plain_map_on_handles_that_differ_in_any_one_place() {
        let (rng, mut map, mut plain) =
            (&mut ChaCha8Rng::seed_from_u64(1), HandleMap::default(), BTreeMap::new());
        for value in 0..200_000_u32 {
            let mut handle = Handle(B256::ZERO);
            // The table, the row, the step, the width with its flag, and the bound.
            for at in [0, 22, 23, 24, 25, 31] {
                handle.0[at] = [0, 0x81, 255][rng.gen_range(0..3)];
            }
            match rng.gen_range(0..1000) {
                0 => {
                    map.retain(|it| it % 4 == 0);
                    plain.retain(|_, it| *it % 4 == 0);
                }
                1..400 => assert_eq!(map.insert(handle, value), plain.insert(handle, value)),
                400..800 => assert_eq!(map.remove(handle), plain.remove(&handle)),
                800..900 => assert_eq!(map.get_mut(handle), plain.get_mut(&handle)),
                _ => assert_eq!(map.get(handle), plain.get(&handle)),
            }
            assert_eq!(map.len(), plain.len());
        }
        plain.into_keys().for_each(|handle| _ = map.remove(handle));
        assert!(map.is_empty() && map.tables.is_empty());
    }
}
