//! A real S3 server, on loopback.

use std::{
    fs::{self, File},
    net::TcpListener,
    path::{Path, PathBuf},
    process::{Child, Command},
    time::{Duration, Instant},
};

use crate::{settings::BucketSettings, store::Bucket};

/// Only a bound on a hang.
const PATIENCE: Duration = Duration::from_secs(300);
/// While a port is held at 127.0.0.1, no other test is given it.
const HOST: &str = "127.0.77.2";
const SERVICES: [&str; 4] = ["master", "volume", "filer", "s3"];

pub struct S3Server {
    folder: PathBuf,
    ports: Vec<TcpListener>,
    process: Child,
}

impl S3Server {
    /// Returns once it takes objects.
    pub fn start(folder: &Path) -> Self {
        let ports: Vec<_> =
            (0..2 * SERVICES.len()).map(|_| TcpListener::bind("127.0.0.1:0").unwrap()).collect();
        let user = r#"{"name": "operator", "credentials": [{"accessKey": "id", "secretKey": "secret"}], "actions": ["Admin"]}"#;
        fs::create_dir(folder).unwrap();
        fs::write(folder.join("users.json"), format!(r#"{{"identities": [{user}]}}"#)).unwrap();
        fs::write(folder.join("secret"), "secret\n").unwrap();

        let mut command = Command::new(std::env::var_os("WEED").expect("run it with `make test-s3`"));
        command.current_dir(folder).args([
            "server",
            "-dir=.",
            "-s3",
            "-s3.config=users.json",
            "-s3.port.iceberg=0",
        ]);
        command.args([
            "-master.telemetry=false",
            "-master.volumeSizeLimitMB=64",
            "-volume.max=100",
            "-volume.minFreeSpace=0",
        ]);
        command.args(["-master.peers=none", "-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"]);
        command.args(["ip", "ip.bind"].map(|flag| format!("-{flag}={HOST}")));
        for (service, ports) in SERVICES.iter().zip(ports.chunks(2)) {
            let [http, grpc] = [0, 1].map(|at| ports[at].local_addr().unwrap().port());
            command.args([format!("-{service}.port={http}"), format!("-{service}.port.grpc={grpc}")]);
        }
        let log = File::create(folder.join("log")).unwrap();
        let process = command.stdout(log.try_clone().unwrap()).stderr(log).spawn().unwrap();
        let server = Self { folder: folder.into(), ports, process };

        // It creates a bucket with an administrator's first object.
        let (bucket, start) = (Bucket::new(&server.settings(1.0)).unwrap(), Instant::now());
        while let Err(error) = bucket.put("ready", "yes".into()) {
            assert!(
                start.elapsed() < PATIENCE,
                "{error:?}\n{}",
                fs::read_to_string(folder.join("log")).unwrap()
            );
            std::thread::sleep(Duration::from_millis(100));
        }
        server
    }

    pub fn settings(&self, window_gb: f64) -> BucketSettings {
        let port = self.ports[2 * (SERVICES.len() - 1)].local_addr().unwrap().port();
        BucketSettings {
            window_gb,
            folder: None,
            url: Some(format!("http://{HOST}:{port}/history/of one operator")),
            region: "us-east-1".into(),
            access_key_id: Some("id".into()),
            secret_key_file: Some(self.folder.join("secret")),
        }
    }
}

impl Drop for S3Server {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}
