//! The streams on which operators send their votes: to gateways that want them, and to key nodes unasked.

use rand::Rng;
use veilpay_gateway::pool::OperatorVotes;
use veilpay_keynode::CheckedVotes;
use veilpay_protocol::stream::WantResults;
use veilpay_protocol::{B256, Class, Digest, Handle, Seat, SignedVotes, Vote, list_name};

use crate::{
    counts::Counted,
    state::{
        Node,
        gateway::SimGateway,
        operator::{FORGERY, VoteStream},
    },
    stream::End,
    world::World,
};

impl World {
    /// Opens a stream to an operator, unless it is away.
    pub fn subscribe(
        &mut self,
        index: usize,
        seat: Option<Seat>,
        class: Class,
    ) -> Option<End<WantResults, SignedVotes>> {
        if self.is_away(Node::Operator(index)) {
            return None;
        }
        let ((near, end), operator) = (self.wire.connect(), &mut self.operators[index]);
        let (id, is_key_node) =
            (operator.subscriptions[class].open(seat), matches!(seat, Some(Seat::KeyNode(_))));
        operator.streams.push(VoteStream { class, id, is_key_node, end });
        Some(near)
    }

    /// A key node's turn on its stream to one operator.
    pub fn follow_lists(&mut self, index: usize, operator: usize) {
        let key_node = &mut self.key_nodes[index];
        let Some(end) = &mut key_node.operators[operator] else {
            self.key_nodes[index].operators[operator] =
                self.subscribe(operator, Some(Seat::KeyNode(index)), Class::Awaited);
            return;
        };
        while let Some(list) = end.recv(&mut self.wire) {
            let votes = CheckedVotes::check(&self.network, operator, list).expect("they are well signed");
            key_node.tally.on_votes(&votes, self.now_ms);
        }
        if end.has_ended(&mut self.wire) {
            key_node.operators[operator] = None;
        }
    }

    /// A gateway's turn on its stream of one class to one operator.
    pub fn follow_operator(&mut self, index: usize, operator: usize, class: Class) {
        let SimGateway { pool, operators, .. } = &mut self.gateways[index];
        let Some(end) = &mut operators[class][operator] else {
            if let Some(end) = self.subscribe(operator, Some(Seat::Gateway(index)), class) {
                self.gateways[index].operators[class][operator] = Some(end);
                self.gateways[index].pool.on_stream(operator, class, true);
            }
            return;
        };
        while let Some(signed) = end.recv(&mut self.wire) {
            let votes = OperatorVotes::check(&self.network, operator, signed).expect("they are well signed");
            pool.on_votes(class, &votes, self.now_ms);
        }
        while end.has_room()
            && let Some(message) = pool.next_message(operator, class, self.now_ms)
        {
            end.send(&mut self.wire, message);
        }
        if end.has_ended(&mut self.wire) {
            operators[class][operator] = None;
            pool.on_stream(operator, class, false);
        }
    }

    /// An operator's turn on all its streams.
    pub fn serve_streams(&mut self, index: usize) {
        self.publish_lists(index);
        for mut stream in std::mem::take(&mut self.operators[index].streams) {
            self.take_wants(index, &mut stream);
            if stream.end.has_ended(&mut self.wire) {
                self.operators[index].subscriptions[stream.class].close(stream.id);
                continue;
            }
            while self.operators[index].process.is_ready()
                && stream.end.has_room()
                && let Some(votes) = self.operators[index].subscriptions[stream.class].next_votes(stream.id)
            {
                if let Some(batch) = self.signed_votes(index, votes) {
                    stream.end.send(&mut self.wire, batch);
                }
            }
            self.operators[index].streams.push(stream);
        }
    }

    /// Now and then, a liar sends a list as often as a quorum has members.
    fn publish_lists(&mut self, index: usize) {
        while self.operators[index].process.is_ready()
            && let Some(truth) = self.operators[index].subscriptions[Class::Awaited].next_list()
        {
            let Some(list) = self.signed_votes(index, truth.clone()) else { continue };
            self.counts.add(Counted::Lists, 1);
            let copies =
                if list.votes != truth && self.strikes(0.05) { self.network.operators.threshold } else { 1 };
            for stream in self.operators[index].streams.iter().filter(|stream| stream.is_key_node) {
                (0..copies).for_each(|_| stream.end.send(&mut self.wire, list.clone()));
            }
        }
    }

    fn take_wants(&mut self, index: usize, VoteStream { class, id, end, .. }: &mut VoteStream) {
        while let Some(wants) = end.recv(&mut self.wire) {
            self.lists.extend(wants.add.iter().map(|list| (list_name(list), list.clone())));
            let unknown =
                self.operators[index].subscriptions[*class].change(*id, wants).expect("none wants so much");
            let vote = |handle| Some(Vote { handle, digest: Digest::of(&self.stored(index, handle)?) });
            let computed: Vec<_> = unknown.into_iter().filter_map(vote).collect();
            self.operators[index].subscriptions[*class].on_computed(&computed);
        }
    }

    fn signed_votes(&mut self, index: usize, mut votes: Vec<Vote>) -> Option<SignedVotes> {
        self.check_may_vote(index);
        let lies = self.lies_now(index);
        for vote in &mut votes {
            let list = self.lists.get(&vote.handle).cloned().unwrap_or_else(|| vec![vote.handle]);
            let right =
                Vec::from_iter(list.iter().map(|&handle| Digest::of(&self.ledger.ciphertext(handle))));
            assert_eq!(*vote, Vote::on_list(&list, &right), "operator {index} has a wrong ciphertext");
            if lies == Some(true) {
                *vote = Vote::on_list(&list, &vec![Digest::of(&FORGERY); list.len()]);
            }
        }
        if lies? {
            votes.push(Vote { handle: Handle(B256::new(self.rng.r#gen())), digest: Digest::of(&FORGERY) });
        }
        Some(SignedVotes::sign(&self.network, &self.operators[index].identity, votes))
    }
}
