//! Ready operations of one priority, in the order in which they are due.

use std::{cmp::Reverse, collections::BinaryHeap};

use crate::graph::{Graph, Node, NodeId, Priority};

pub struct Line {
    priority: Priority,
    entries: BinaryHeap<Reverse<(u64, u64, NodeId)>>,
}

impl Line {
    pub fn new(priority: Priority) -> Self {
        Self { priority, entries: BinaryHeap::new() }
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn push(&mut self, node: &Node, id: NodeId) {
        self.entries.push(Reverse((node.due_us, node.position, id)));
    }

    /// For a line in the ledger's order alone.
    pub fn push_by_age(&mut self, node: &Node, id: NodeId) {
        self.entries.push(Reverse((0, node.position, id)));
    }

    pub fn head<'a>(&mut self, graph: &'a Graph) -> Option<(NodeId, &'a Node)> {
        loop {
            let &Reverse(entry) = self.entries.peek()?;
            if let Some(node) = holder(graph, self.priority, entry) {
                return Some((entry.2, node));
            }
            self.entries.pop();
        }
    }

    pub fn pop(&mut self, graph: &Graph) -> Option<NodeId> {
        self.head(graph).map(|(id, _)| id).inspect(|_| _ = self.entries.pop())
    }

    pub fn prune(&mut self, graph: &Graph) {
        self.entries.retain(|&Reverse(entry)| holder(graph, self.priority, entry).is_some());
    }
}

/// A node that was raised, or came back after a reorganization, has another entry.
fn holder(graph: &Graph, priority: Priority, (_, position, id): (u64, u64, NodeId)) -> Option<&Node> {
    graph.get(id).filter(|node| (node.priority, node.position) == (priority, position))?;
    graph.ready(id)
}
