//! `object_store`'s S3 client, on this program's own HTTP client and cryptography.
//!
//! It is given its endpoint and its keys, so it reads no environment and asks no metadata service. The HTTP client uses no
//! proxy and follows no redirect, so every request goes to that endpoint.

use std::{sync::Arc, time::Duration};

use anyhow::{Context as _, Result, ensure};
use http_body_util::BodyExt;
use object_store::{
    ClientOptions, RetryConfig, StaticCredentialProvider,
    aws::{AmazonS3, AmazonS3Builder, AwsCredential},
    client::{
        CryptoProvider, DigestAlgorithm, DigestContext, HmacContext, HttpClient, HttpConnector, HttpError,
        HttpErrorKind, HttpRequest, HttpResponse, HttpService, Signer, SigningAlgorithm,
    },
    path::Path,
};
use reqwest::Url;
use ring::{digest, hmac};
use veilpay_transport::http::{CallError, read_bounded};

use super::OBJECT_BYTES;

/// `url` is an endpoint, a bucket, and any folders within it. Also returns those.
pub fn connect(url: &str, region: &str, key_id: &str, secret_key: &str) -> Result<(AmazonS3, Path)> {
    const FORM: &str = "operator.bucket.url must have the form https://HOST/BUCKET, with no login or query";
    let url = Url::parse(url).context(FORM)?;
    let is_plain = url.username().is_empty() && url.password().is_none() && url.query().is_none();
    let path = url.path().trim_matches('/');
    let (bucket, folder) = path.split_once('/').unwrap_or((path, ""));
    ensure!(matches!(url.scheme(), "http" | "https") && is_plain && !bucket.is_empty(), FORM);
    // The library panics on what cannot stand in a header.
    let is_word = |text: &str| !text.is_empty() && text.bytes().all(|it| it.is_ascii_graphic());
    ensure!(
        [region, key_id, secret_key].into_iter().all(is_word),
        "the bucket's region, access key id and secret key must each be one word"
    );
    let keys = AwsCredential { key_id: key_id.into(), secret_key: secret_key.into(), token: None };
    let retries =
        RetryConfig { max_retries: 2, retry_timeout: Duration::from_secs(5), ..RetryConfig::default() };
    let client = AmazonS3Builder::new()
        .with_endpoint(url.origin().ascii_serialization())
        .with_bucket_name(bucket)
        .with_region(region)
        .with_credentials(Arc::new(StaticCredentialProvider::new(keys)))
        .with_http_connector(Http(veilpay_transport::http::client()))
        .with_crypto_provider(Arc::new(Ring))
        .with_retry(retries)
        .build()?;
    Ok((client, Path::from_url_path(folder).context(FORM)?))
}

#[derive(Clone, Debug)]
struct Http(reqwest::Client);

impl HttpConnector for Http {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait::async_trait]
impl HttpService for Http {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (head, body) = request.into_parts();
        let request = self.0.request(head.method, head.uri.to_string()).headers(head.headers);
        let request = request.body(body.collect().await?.to_bytes());
        let exchange = async {
            let reply = request.send().await.map_err(reqwest::Error::without_url)?;
            let (status, headers) = (reply.status(), reply.headers().clone());
            let mut whole = HttpResponse::new(read_bounded(reply, OBJECT_BYTES).await?.into());
            (*whole.status_mut(), *whole.headers_mut()) = (status, headers);
            Ok::<_, CallError>(whole)
        };
        exchange.await.map_err(|error| HttpError::new(HttpErrorKind::Request, error))
    }
}

#[derive(Debug)]
struct Ring;

struct Hashing<C> {
    context: C,
    hash: Vec<u8>,
}

impl CryptoProvider for Ring {
    fn digest(&self, algorithm: DigestAlgorithm) -> object_store::Result<Box<dyn DigestContext>> {
        let context = (algorithm == DigestAlgorithm::Sha256).then(|| digest::Context::new(&digest::SHA256));
        Ok(Box::new(Hashing { context: context.ok_or_else(unsupported)?, hash: Vec::new() }))
    }

    fn hmac(&self, algorithm: DigestAlgorithm, secret: &[u8]) -> object_store::Result<Box<dyn HmacContext>> {
        let key = (algorithm == DigestAlgorithm::Sha256).then(|| hmac::Key::new(hmac::HMAC_SHA256, secret));
        Ok(Box::new(Hashing {
            context: hmac::Context::with_key(&key.ok_or_else(unsupported)?),
            hash: Vec::new(),
        }))
    }

    fn sign(&self, _: SigningAlgorithm, _: &[u8]) -> object_store::Result<Box<dyn Signer>> {
        Err(unsupported())
    }
}

fn unsupported() -> object_store::Error {
    object_store::Error::NotSupported { source: "S3 needs only SHA-256".into() }
}

impl DigestContext for Hashing<digest::Context> {
    fn update(&mut self, data: &[u8]) {
        self.context.update(data);
    }

    fn finish(&mut self) -> object_store::Result<&[u8]> {
        self.hash = self.context.clone().finish().as_ref().into();
        Ok(&self.hash)
    }
}

impl HmacContext for Hashing<hmac::Context> {
    fn update(&mut self, data: &[u8]) {
        self.context.update(data);
    }

    fn finish(&mut self) -> object_store::Result<&[u8]> {
        self.hash = self.context.clone().sign().as_ref().into();
        Ok(&self.hash)
    }
}
