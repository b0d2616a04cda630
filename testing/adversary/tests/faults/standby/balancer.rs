//! What `deploy/haproxy/standby.cfg` does. With `HAPROXY` set to that program's path, it does so itself.

use std::{net::SocketAddr, process::Command, time::Duration};

use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
    sync::watch,
    time::sleep,
};
use veilpay_node::Peer;

use super::site::in_checkout;

pub fn haproxy(listen: SocketAddr, [first, second]: [SocketAddr; 2]) -> Option<Command> {
    let mut command = Command::new(std::env::var_os("HAPROXY")?);
    command.envs([("LISTEN", listen), ("FIRST", first), ("SECOND", second)].map(|(k, v)| (k, v.to_string())));
    command.arg("-f").arg(in_checkout("deploy/haproxy/standby.cfg"));
    Some(command)
}

pub async fn run(listen: SocketAddr, servers: [SocketAddr; 2]) {
    let (listener, chosen) = (TcpListener::bind(listen).await.unwrap(), watch::Sender::new(None));
    let check = async {
        loop {
            let leader = first_to_answer(servers, "/v1/leader").await;
            let best =
                if leader.is_some() { leader } else { first_to_answer(servers, "/readyz?alone").await };
            chosen.send_if_modified(|chosen| std::mem::replace(chosen, best) != best);
            sleep(Duration::from_millis(250)).await;
        }
    };
    let accept = async {
        while let Ok((caller, _)) = listener.accept().await {
            tokio::spawn(relay(caller, chosen.subscribe()));
        }
    };
    tokio::join!(check, accept);
}

async fn first_to_answer(servers: [SocketAddr; 2], path: &str) -> Option<SocketAddr> {
    let ask = async |server| {
        Peer::new(format!("http://{server}")).get(path, Duration::from_secs(1)).await.ok().map(|_| server)
    };
    let (first, second) = tokio::join!(ask(servers[0]), ask(servers[1]));
    first.or(second)
}

async fn relay(mut caller: TcpStream, mut chosen: watch::Receiver<Option<SocketAddr>>) {
    let Some(server) = *chosen.borrow_and_update() else { return };
    tokio::select! {
        _ = async { copy_bidirectional(&mut caller, &mut TcpStream::connect(server).await?).await } => {}
        _ = chosen.changed() => {}
    }
}
