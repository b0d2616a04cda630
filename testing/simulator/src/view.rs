//! How each node follows the ledger: the real follower, fed by calls that may be late, lost or repeated.

use veilpay_chain::{FollowError, Follower};
use veilpay_protocol::{BlockId, ChainUpdate};

use crate::world::{Node, World};

pub struct View {
    pub follower: Follower,
    pub restarts: u64,
    /// The lowest head that the ledger has named to this process.
    lowest_head: Option<u64>,
    /// It has once been as high as that.
    pub has_reached_head: bool,
    /// Until then the node is down, paused or cut off.
    pub away_until_ms: u64,
}

impl View {
    pub fn new(after: BlockId) -> Self {
        Self {
            follower: Follower::new(after),
            restarts: 0,
            lowest_head: None,
            has_reached_head: false,
            away_until_ms: 0,
        }
    }

    pub fn restart(&mut self, after: BlockId) {
        self.follow_after(after);
        self.restarts += 1;
    }

    pub fn follow_after(&mut self, after: BlockId) {
        (self.follower, self.lowest_head, self.has_reached_head) = (Follower::new(after), None, false);
    }

    /// A follower that has not heard from the ledger knows of no newer head than its own.
    pub fn is_at_head(&self) -> bool {
        self.lowest_head.is_some() && self.follower.is_at_head()
    }
}

impl World {
    pub fn view(&mut self, node: Node) -> &mut View {
        match node {
            Node::Operator(index) => &mut self.operators[index].view,
            Node::Key(index) => &mut self.key_nodes[index].view,
            Node::Gateway(index) => &mut self.gateways[index].view,
        }
    }

    pub fn is_away(&mut self, node: Node) -> bool {
        self.view(node).away_until_ms > self.now_ms
    }

    pub fn poll_ledger(&mut self, node: Node) {
        let tips = self.ledger_calls().tips();
        self.send(node, move |world| {
            let view = world.view(node);
            view.lowest_head = Some(view.lowest_head.unwrap_or(u64::MAX).min(tips.head.number));
            let updates = view.follower.on_tips(tips);
            world.hand_on(node, updates);
        });
        for want in self.view(node).follower.wanted() {
            let Some(block) = self.ledger_calls().download(want) else { continue };
            self.send(node, move |world| {
                let updates = world.view(node).follower.on_block(want, block);
                world.hand_on(node, updates);
            });
        }
    }

    fn hand_on(&mut self, node: Node, updates: Result<Vec<ChainUpdate>, FollowError>) {
        let view = self.view(node);
        view.has_reached_head |= view.lowest_head.is_some_and(|head| view.follower.head().number >= head);
        for update in updates.expect("this ledger never breaks finality") {
            if let ChainUpdate::Finalize(block) = update {
                self.check_final(block);
            }
            match node {
                Node::Operator(index) => self.operator_follows(index, &update),
                Node::Key(index) => self.key_nodes[index].machine.on_chain(&update),
                Node::Gateway(index) => self.gateways[index].follow(&update, self.now_ms),
            }
        }
    }
}
