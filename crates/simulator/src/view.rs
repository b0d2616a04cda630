//! How each node follows the ledger: the real follower, fed by calls that may be late, lost or repeated.

use veilpay_chain::{FollowError, Follower};
use veilpay_protocol::{BlockId, ChainUpdate};

use crate::world::{Node, World};

pub struct View {
    pub follower: Follower,
    pub restarts: u64,
    /// Until then the node is down, paused or cut off.
    pub away_until_ms: u64,
}

impl View {
    pub fn new(after: BlockId) -> Self {
        Self { follower: Follower::new(after), restarts: 0, away_until_ms: 0 }
    }

    pub fn restart(&mut self, after: BlockId) {
        self.follower = Follower::new(after);
        self.restarts += 1;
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
            let updates = world.view(node).follower.on_tips(tips);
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
