//! A service manager restarts no node that ends with 3, so only a wrong setting may end one so.

use rustix::io::Errno;
use veilpay_localnet::{NodeId, Options};

use crate::support::{
    command::{build_library, command},
    network::TestNet,
};

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_error_that_may_pass_is_not_called_a_bad_configuration() {
    let (net, dir) = (TestNet::start(Options::small()).await, tempfile::tempdir().unwrap());
    let library = build_library("tests/e2e/failing_open.c", dir.path());
    for (id, role) in
        [(NodeId::operator(0), "operator"), (NodeId::key(0), "keynode"), (NodeId::gateway(0), "gateway")]
    {
        net.kill(id);
        for file in ["node.lock", "node.toml", "identity.key"] {
            for (errno, code) in [(Errno::IO, 1), (Errno::ROFS, 1), (Errno::NOSPC, 1), (Errno::NOENT, 3)] {
                let mut node = command(&net.plan().node(id).dir, role);
                node.env("LD_PRELOAD", &library).env("FAILING_FILE", file);
                let ended = node.env("FAILING_ERRNO", errno.raw_os_error().to_string()).output().unwrap();
                assert_eq!(ended.status.code(), Some(code), "{role}, {file}: {ended:?}");
            }
        }
    }
}
