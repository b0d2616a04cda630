//! Holds values under names that say where they are, so that a look-up hashes nothing.

/// Names a value. Its serial number comes round again only after 2^38 others, and is what orders it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Id(u64);

const PLACE_BITS: u32 = 26;

impl Id {
    fn place(self) -> usize {
        (self.0 % (1 << PLACE_BITS)) as usize
    }
}

pub struct Slab<T> {
    places: Vec<Option<(Id, Box<T>)>>,
    free: Vec<u32>,
    last_serial: u64,
}

impl<T> Default for Slab<T> {
    fn default() -> Self {
        Self { places: Vec::new(), free: Vec::new(), last_serial: 0 }
    }
}

impl<T> Slab<T> {
    /// An id that names nothing here.
    pub fn unused_id(&mut self) -> Id {
        self.last_serial += 1;
        Id(self.last_serial << PLACE_BITS)
    }

    pub fn insert(&mut self, value: T) -> Id {
        let place = self.free.pop().map_or(self.places.len(), |place| place as usize);
        assert!(place < 1 << PLACE_BITS, "the backlog's bound leaves fewer");
        let id = Id(self.unused_id().0 | place as u64);
        if place == self.places.len() {
            self.places.push(None);
        }
        self.places[place] = Some((id, Box::new(value)));
        id
    }

    pub fn get(&self, id: Id) -> Option<&T> {
        self.places.get(id.place())?.as_ref().filter(|it| it.0 == id).map(|it| &*it.1)
    }

    pub fn get_mut(&mut self, id: Id) -> Option<&mut T> {
        self.places.get_mut(id.place())?.as_mut().filter(|it| it.0 == id).map(|it| &mut *it.1)
    }

    pub fn remove(&mut self, id: Id) -> Option<Box<T>> {
        let (_, value) = self.places.get_mut(id.place())?.take_if(|it| it.0 == id)?;
        self.free.push(id.place() as u32);
        Some(value)
    }
}
