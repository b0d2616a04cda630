//! The calling end of a WebSocket.

use std::time::Duration;

use hyper_util::client::legacy::connect::HttpConnector;
use reqwest::Url;
use reqwest::header::{AUTHORIZATION, HeaderMap, HeaderValue};
use tokio::net::TcpStream;
use tokio_tungstenite::tungstenite::{client::IntoClientRequest, protocol::WebSocketConfig};
use tokio_tungstenite::{Connector, MaybeTlsStream, WebSocketStream, client_async_tls_with_config};
use tower::{BoxError, ServiceExt};

use crate::tls;

/// The kernel tries a silent address ever more rarely, which would delay the end of a partition.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

/// Opens a WebSocket at an `http` or `https` URL, and gives it with the headers of the server's reply.
///
/// As with a plain call, a host's addresses share the time to connect, and IPv4 races IPv6 (RFC 8305).
pub async fn connect(
    url: &Url,
    credential: Option<HeaderValue>,
    config: WebSocketConfig,
) -> Result<(WebSocketStream<MaybeTlsStream<TcpStream>>, HeaderMap), BoxError> {
    let mut request = url.as_str().replacen("http", "ws", 1).into_client_request()?;
    request.headers_mut().extend(credential.map(|credential| (AUTHORIZATION, credential)));
    let mut connector = HttpConnector::new();
    connector.enforce_http(false);
    connector.set_nodelay(true);
    connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
    let socket = connector.oneshot(url.as_str().parse()?).await?.into_inner();
    let tls = Connector::Rustls(tls::client_config());
    let (socket, reply) = client_async_tls_with_config(request, socket, Some(config), Some(tls)).await?;
    Ok((socket, reply.into_parts().0.headers))
}
