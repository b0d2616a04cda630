//! The current [`View`], shared between the threads that move it and the many that read it.

use std::sync::Arc;

use tokio::sync::watch;

use crate::view::View;

#[derive(Clone)]
pub struct Chain(watch::Sender<Arc<View>>);

impl Chain {
    pub fn new(view: View) -> Self {
        Self(watch::Sender::new(Arc::new(view)))
    }

    pub fn view(&self) -> Arc<View> {
        self.0.borrow().clone()
    }

    /// How many handles exist. Each keeps the node's files open.
    pub fn handle_count(&self) -> usize {
        self.0.sender_count()
    }

    /// Publishes a changed copy. Readers keep the view that they have.
    pub fn update<T: Default>(&self, change: impl FnOnce(&mut View) -> T) -> T {
        let mut outcome = T::default();
        self.0.send_modify(|view| outcome = change(Arc::make_mut(view)));
        outcome
    }

    pub fn try_update<E>(&self, change: impl FnOnce(&mut View) -> Result<(), E>) -> Result<(), E> {
        self.update(|view| change(view).err()).map_or(Ok(()), Err)
    }

    /// The first view, from now on, of which `condition` holds.
    pub async fn when(&self, mut condition: impl FnMut(&View) -> bool) -> Arc<View> {
        let mut views = self.0.subscribe();
        let view = views.wait_for(|view| condition(view)).await;
        view.expect("the sender is borrowed, so it is alive").clone()
    }
}
