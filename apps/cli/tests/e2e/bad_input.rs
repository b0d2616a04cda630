//! Bad inputs, operations and requests each get their own clear answer, and harm nothing else.

use alloy_sol_types::sol;
use veilpay_chain::{SendError, Tx};
use veilpay_cipher::{InputKey, testing::out_of_range_input};
use veilpay_localnet::Options;
use veilpay_node::http;
use veilpay_protocol::{
    B256, Handle, Identity, Operation, Request,
    gateway::{DECRYPT_PATH, DecryptCall, Problem, ProblemKind},
};

use crate::support::{
    calculator::Calculator,
    network::{PATIENCE, TestNet},
};

sol! {
    function neg(bytes32 a);
    error NotAllowed(bytes32 handle, address account);
    error BoundOverflow(uint256 bound);
    error WidthOutOfRange(uint256 limbs);
}

fn bytes_of(input: &Operation<usize>) -> Vec<u8> {
    let Operation::Input(input) = input else { panic!("not an input") };
    input.bytes.to_vec()
}

#[tokio::test(flavor = "multi_thread")]
async fn an_input_with_a_bad_or_copied_proof_is_zero_and_shown_as_rejected() {
    let net = TestNet::start(Options::small()).await;
    let (victim, thief) = tokio::join!(Calculator::deploy(&net), Calculator::deploy(&net));
    let secret = victim.encrypt(123_456, 4).await;
    let (_, original) = victim.run(std::slice::from_ref(&secret)).await.unwrap();

    let honest = thief.encrypt(777, 4).await;
    let mut damaged = bytes_of(&honest);
    // The last response, which comes before the tag.
    *damaged.iter_mut().nth_back(8).unwrap() ^= 1;
    let context = thief.context();
    let key = InputKey::new(thief.client.public_keys()).with_seed(net.network().contracts.input_seed().0);
    let bad = [
        thief.retagged(4, &bytes_of(&secret)),
        thief.retagged(4, &damaged),
        thief.input(3, bytes_of(&honest)),
        thief.input(4, out_of_range_input(&key, 4, &context, &mut rand::thread_rng()).unwrap()),
        thief.input(4, Vec::new()),
    ];
    let as_input = |operation: &Operation<usize>| match operation {
        Operation::Input(input) => (**input).clone(),
        _ => panic!("not an input"),
    };
    thief.client.check_inputs([as_input(&honest)]).await.unwrap();
    for input in &bad {
        let checked = thief.client.check_inputs([&honest, input].map(as_input)).await;
        assert!(matches!(checked, Err(veilpay_client::Error::BadInput { index: 1 })), "{checked:?}");
    }
    let (_, bad) = thief.run(&bad).await.unwrap();
    let (_, good) = thief.run(&[honest, Operation::Add(0, bad.len())]).await.unwrap();

    assert_eq!(thief.read(&[bad.as_slice(), &good].concat()).await, [0, 0, 0, 0, 0, 777, 777]);
    assert_eq!(victim.read(&original).await, [123_456]);
    for handle in [bad.as_slice(), &good].concat() {
        let proved = thief.client.prove(handle, PATIENCE).await.unwrap();
        let status = thief.client.handle_status(handle).await.unwrap();
        assert_eq!([proved.is_rejected_input(), status.rejected], [bad.contains(&handle); 2], "{handle}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operation_without_access_or_beyond_a_limit_reverts_with_its_reason() {
    let net = TestNet::start(Options::small()).await;
    let calculator = Calculator::deploy(&net).await;
    let (_, handles) = calculator.run(&[Operation::Constant(u64::MAX)]).await.unwrap();
    let revert = |error| if let SendError::Reverted(revert) = error { revert } else { panic!("{error}") };

    // The owner may read the value, which is no right to compute on it.
    let steal = Tx::call(net.network().contracts.executor, &negCall { a: handles[0].0 });
    assert!(revert(calculator.sender.send(steal).await.err().unwrap()).is::<NotAllowed>());
    assert!(revert(calculator.run(&[Operation::Fold(0)]).await.unwrap_err()).is::<BoundOverflow>());
    assert!(revert(calculator.run(&[Operation::Mul(0, 256)]).await.unwrap_err()).is::<WidthOutOfRange>());

    let too_large = calculator.client.encrypt(256, 1, calculator.address, calculator.owner.address()).await;
    assert!(matches!(too_large, Err(veilpay_client::Error::Cipher(_))));
    assert_eq!(calculator.read(&handles).await, [u64::MAX.into()]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_tells_expired_forged_denied_and_malformed_requests_apart() {
    let net = TestNet::start(Options::small()).await;
    let calculator = Calculator::deploy(&net).await;
    let (_, handles) = calculator.run(&[Operation::Constant(5)]).await.unwrap();
    let (owner, stranger) = (&*calculator.owner, &Identity::generate(&mut rand::thread_rng()));

    let problem = async |reader: &Identity, signer, handles: &[Handle], expiry| {
        let (reader, handles, public_key) = (reader.address(), handles.to_vec(), B256::repeat_byte(9));
        let signed = Request::new(reader, handles, public_key, expiry).sign(net.network(), signer);
        let call = DecryptCall::from(signed);
        let url = net.network().gateways[0].url.clone() + DECRYPT_PATH;
        let response = http::client().post(url).json(&call).send().await.unwrap();
        // On a busy machine, a stage may come first.
        let text = response.text().await.unwrap();
        serde_json::from_str::<Problem>(text.lines().last().unwrap()).unwrap().error
    };
    assert_eq!(problem(owner, owner, &handles, 1).await, ProblemKind::Expired);
    assert_eq!(problem(owner, stranger, &handles, u64::MAX).await, ProblemKind::Forged);
    assert_eq!(problem(stranger, stranger, &handles, u64::MAX).await, ProblemKind::Denied);
    assert_eq!(problem(owner, owner, &[], u64::MAX).await, ProblemKind::Malformed);
    assert_eq!(calculator.read(&handles).await, [5]);
}
