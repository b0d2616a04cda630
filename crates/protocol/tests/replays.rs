//! A signature is good for one message, of one kind, on one network.

use rand::{SeedableRng, rngs::StdRng};
use veilpay_protocol::{
    Address, Approval, B256, BatchId, Committee, Contracts, Credential, Digest, Fold, Handle, Identity,
    KeyNodeInfo, Network, OperatorInfo, Partner, Request, RequestError, Signature, SignedRequest,
    SignedVotes, Via, Vote, checkpoint::Endorsement, permit::SignedAnswerKey, plaintext_hash,
};

const WORD: B256 = B256::repeat_byte(1);

/// The signer holds every role, so that only the message can tell its signatures apart.
fn network(chain_id: u64, deployment: u8, address: Address) -> Network {
    let contract = Address::repeat_byte(deployment);
    Network {
        chain_id,
        contracts: Contracts {
            committees: contract,
            checkpoints: contract,
            decryption: contract,
            ..Contracts::default()
        },
        operators: Committee::new(1, vec![OperatorInfo { address, url: String::new() }]),
        key_nodes: Committee::new(1, vec![KeyNodeInfo { address, sealing_key: WORD, url: String::new() }]),
        ..Network::default()
    }
}

#[test]
fn no_signature_passes_as_another_kind_or_on_another_chain_or_deployment() {
    let signer = Identity::generate(&mut StdRng::seed_from_u64(1));
    let (reader, handle) = (signer.address(), Handle(WORD));
    let home = network(1, 1, reader);
    let votes = vec![Vote { handle, digest: Digest(WORD) }];
    let request = Request::new(reader, vec![handle], WORD, 1);
    let answer = SignedAnswerKey::sign(&home, &signer, WORD.0);

    let signatures = [
        SignedVotes::sign(&home, &signer, votes.clone()).signature,
        Endorsement::sign(&home, &signer, BatchId(2), WORD, WORD).signature,
        request.clone().sign(&home, &signer).signature.signature,
        answer.signature,
        signer.sign(plaintext_hash(&home, Default::default(), handle, 1)),
        Credential::sign(&home, &signer, reader, 1).signature,
    ];
    let passes_as = |network: &Network, signature: Signature| {
        [
            SignedVotes { votes: votes.clone(), signature }.voter(network).is_some(),
            Endorsement { batch: BatchId(2), block_hash: WORD, root: WORD, signature }
                .endorser(network)
                .is_some(),
            SignedRequest { request: request.clone(), signature: signature.into() }.verify(network).is_ok(),
            SignedAnswerKey { signature, ..answer }.is_of(network, 0),
            signature.signer(plaintext_hash(network, Default::default(), handle, 1)) == Some(reader),
            Credential { expiry: 1, signature }.seat(network, reader).is_some(),
        ]
    };
    for (kind, signature) in signatures.into_iter().enumerate() {
        assert_eq!(passes_as(&home, signature), std::array::from_fn(|other| other == kind));
        for elsewhere in [network(2, 1, reader), network(1, 2, reader)] {
            assert_eq!(passes_as(&elsewhere, signature), [false; 6]);
        }
    }
}

#[test]
fn the_signature_on_a_pair_allows_its_two_requests_and_nothing_else() {
    let signer = Identity::generate(&mut StdRng::seed_from_u64(1));
    let home = network(1, 1, signer.address());
    let request = |byte| Request::new(signer.address(), vec![Handle(B256::repeat_byte(byte))], WORD, 1);
    let [first, second] = Request::sign_pair([request(1), request(2)], &home, &signer);
    let (Some(Partner::Second(second_hash)), Some(Partner::First(first_hash))) =
        (first.signature.partner, second.signature.partner)
    else {
        panic!("each request names the other");
    };

    let partners = [first_hash, second_hash].map(|hash| [Partner::First(hash), Partner::Second(hash)]);
    for partner in partners.into_iter().flatten().map(Some).chain([None]) {
        for request in [1, 2, 3].map(request) {
            let signed = SignedRequest { request, signature: Approval { partner, ..first.signature } };
            let is_genuine = signed == first || signed == second;
            assert_eq!(signed.verify(&home).ok(), is_genuine.then(|| signed.request.id(&home)));
            assert!(signed.verify(&network(2, 1, signer.address())).is_err());
        }
    }
}

#[test]
fn a_copy_with_other_lists_another_way_or_another_fold_is_forged() {
    let signer = Identity::generate(&mut StdRng::seed_from_u64(1));
    let home = network(1, 1, signer.address());
    let [a, b] = [1, 2].map(|byte| Handle(B256::repeat_byte(byte)));
    let request = Request { grants: vec![vec![a, b]], ..Request::new(signer.address(), vec![a], WORD, 1) };
    let signed = request.clone().sign(&home, &signer);
    assert!(signed.verify(&home).is_ok());
    assert_eq!(Request::from(&signed.to_abi()), request);
    for request in [
        Request { grants: Vec::new(), ..request.clone() },
        Request { grants: vec![vec![a], vec![b]], ..request.clone() },
        Request { via: Via::Ledger, ..request.clone() },
        Request { fold: Fold::None, ..request },
    ] {
        assert_eq!(SignedRequest { request, ..signed }.verify(&home), Err(RequestError::Forged));
    }
}

#[test]
fn an_approval_has_one_encoding() {
    let decode = |tail: &[u8]| {
        let bytes = alloy_primitives::Bytes::from([&[7; 65], tail].concat());
        Approval::try_from(bytes.clone()).map(|approval| assert_eq!(approval.to_bytes(), bytes)).is_ok()
    };
    assert!(decode(&[]) && decode(&[0; 33]) && decode(&[1; 33]));
    assert!(!decode(&[2; 33]) && !decode(&[0; 32]) && !decode(&[0; 34]));
}
