//! How each node follows the ledger: the real follower, fed by calls that may be late, lost or repeated.

use veilpay_chain::FollowError;
use veilpay_protocol::ChainUpdate;

use crate::{
    state::{Node, view::View},
    world::World,
};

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
                Node::Key(index) => self.key_nodes[index].judge.on_chain(&update),
                Node::Gateway(index) => self.gateways[index].follow(&update, self.now_ms),
            }
        }
    }
}
