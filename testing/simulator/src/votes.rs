//! The streams on which key nodes wait for operators' votes and fetch their bytes, from both ends.

use rand::Rng;
use veilpay_keynode::CheckedVotes;
use veilpay_protocol::stream::{Results, WantResults};
use veilpay_protocol::{B256, Class, Digest, Handle, PerClass, SignedVotes, Vote};

use crate::{
    counts::Counted,
    state::{
        Node,
        operator::{FORGERY, VoteStream},
    },
    world::World,
};

impl World {
    /// A key node's turn on its stream of one class to one operator.
    pub fn follow_operator(&mut self, index: usize, operator: usize, class: Class) {
        let is_reachable = !self.is_away(Node::Operator(operator));
        let Self { key_nodes, operators, wire, network, now_ms, .. } = self;
        let key_node = &mut key_nodes[index];
        let (machine, link) = (&mut key_node.machine, &mut key_node.operators[class][operator]);
        let Some(end) = link else {
            if is_reachable {
                let ((near, end), operator_node) = (wire.connect(), &mut operators[operator]);
                let id = operator_node.subscriptions[class].open(Some(index)).expect("a key node has a slot");
                operator_node.streams.push(VoteStream { class, id, end, replied_behind: 0 });
                machine.on_stream(operator, class, true, *now_ms);
                *link = Some(near);
            }
            return;
        };
        while let Some(results) = end.recv(wire) {
            match results {
                Results::Votes(batch) => {
                    let votes = CheckedVotes::check(network, operator, batch).expect("they are well signed");
                    machine.on_votes(class, &votes, *now_ms);
                }
                Results::Ciphertexts(reply) => machine.on_ciphertexts(operator, class, reply, *now_ms),
            }
        }
        while end.has_room()
            && let Some(message) = machine.next_message(operator, class, *now_ms)
        {
            end.send(wire, message);
        }
        if end.has_ended(wire) {
            *link = None;
            machine.on_stream(operator, class, false, *now_ms);
        }
    }

    /// An operator's turn on all its streams.
    pub fn serve_key_nodes(&mut self, index: usize) {
        let has_listed = PerClass::new(|class| self.publish_lists(index, class));
        for mut stream in std::mem::take(&mut self.operators[index].streams) {
            let has_a_turn = has_listed[stream.class];
            if self.take_wants(index, &mut stream, has_a_turn).is_none()
                || stream.end.has_ended(&mut self.wire)
            {
                self.operators[index].subscriptions[stream.class].close(stream.id);
                continue;
            }
            while self.operators[index].process.is_ready()
                && stream.end.has_room()
                && let Some(votes) = self.operators[index].subscriptions[stream.class].next_votes(stream.id)
            {
                if let Some(batch) = self.signed_votes(index, votes) {
                    stream.end.send(&mut self.wire, Results::Votes(batch));
                }
            }
            self.operators[index].streams.push(stream);
        }
    }

    /// Now and then, a liar sends a list as often as a quorum has members. Returns whether any was sent.
    fn publish_lists(&mut self, index: usize, class: Class) -> bool {
        let mut has_listed = false;
        while self.operators[index].process.is_ready()
            && let Some(truth) = self.operators[index].subscriptions[class].next_list()
        {
            let Some(list) = self.signed_votes(index, truth.clone()) else { continue };
            self.counts.add(Counted::Lists, 1);
            let copies =
                if list.votes != truth && self.strikes(0.05) { self.network.operators.threshold } else { 1 };
            for stream in self.operators[index].streams.iter().filter(|stream| stream.class == class) {
                (0..copies).for_each(|_| stream.end.send(&mut self.wire, Results::Votes(list.clone())));
            }
            has_listed = true;
        }
        has_listed
    }

    /// `None` if the stream must be closed. As in the real operator, lists and replies take turns at a stream's room,
    /// and no message is read until both replies to the last have found room.
    fn take_wants(
        &mut self,
        index: usize,
        VoteStream { class, id, end, replied_behind }: &mut VoteStream,
        mut has_a_turn: bool,
    ) -> Option<()> {
        while (std::mem::take(&mut has_a_turn) && end.has_room_behind(*replied_behind) || end.has_room())
            && let Some(wants) = end.recv(&mut self.wire)
        {
            let unknown = self.operators[index].subscriptions[*class].change(*id, &wants).ok()?;
            let WantResults { fetch, .. } = wants;
            *replied_behind = end.sent();
            let vote = |handle| Some(Vote { handle, digest: Digest::of(&self.stored(index, handle)?) });
            let computed: Vec<_> = unknown.into_iter().filter_map(vote).collect();
            self.operators[index].subscriptions[*class].on_computed(&computed);

            let Some(lies) = self.lies_now(index).filter(|_| !fetch.is_empty()) else { continue };
            let is_ready = self.operators[index].process.is_ready();
            let bytes =
                |handle| if lies { Some(FORGERY) } else { self.stored(index, handle).filter(|_| is_ready) };
            let found = fetch.into_iter().filter_map(|handle| Some((handle, bytes(handle)?))).collect();
            end.send(&mut self.wire, Results::Ciphertexts(found));
            *replied_behind = end.sent();
        }
        Some(())
    }

    fn signed_votes(&mut self, index: usize, mut votes: Vec<Vote>) -> Option<SignedVotes> {
        self.check_may_vote(index);
        votes.iter().for_each(|vote| self.check_ciphertext(vote.handle, vote.digest));
        if self.lies_now(index)? {
            votes.iter_mut().for_each(|vote| vote.digest = Digest::of(&FORGERY));
            votes.push(Vote { handle: Handle(B256::new(self.rng.r#gen())), digest: Digest::of(&FORGERY) });
        }
        Some(SignedVotes::sign(&self.network, &self.operators[index].identity, votes))
    }
}
