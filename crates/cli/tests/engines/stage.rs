//! A cluster, and programs in C and C# that are built and run against it.

use std::{
    env,
    fs::{self, File},
    io::{BufRead, BufReader},
    path::{Path, PathBuf},
    process::{Command, Stdio},
    sync::mpsc,
    thread,
    time::Duration,
};

use meridian_client::World;
use meridian_launcher::{ClusterPlan, LocalCluster};
use tempfile::TempDir;

pub const MERIDIAN: &str = env!("CARGO_BIN_EXE_meridian");
/// Turns a hang into a failure. It is no goal.
const PATIENCE: Duration = Duration::from_secs(120);

pub struct Stage {
    cluster: LocalCluster,
    environment: Vec<(&'static str, String)>,
    folder: TempDir,
}

impl Stage {
    pub fn open(servers: usize) -> Self {
        Self::start(servers, false)
    }

    /// With TLS, and tokens for a service and three players.
    pub fn secure(servers: usize) -> Self {
        let mut stage = Self::start(servers, true);
        let pem = fs::read_to_string(&stage.cluster.keys().authority).unwrap();
        stage.environment.push(("TRUSTED_PEM", pem));
        for (name, claims) in [
            ("SERVICE", "service test"),
            ("ADA", "player ada --avatar 1 --objects 10-19"),
            ("BOB", "player bob --avatar 2 --objects 20-29"),
            ("EVE", "player eve --avatar 3"),
        ] {
            let arguments = format!("token --token-key token.key --world town {claims}");
            let token = succeed(
                Command::new(MERIDIAN).current_dir(stage.folder()).args(arguments.split(' ')),
            );
            stage.environment.push((name, token.trim().to_owned()));
        }
        stage
    }

    fn start(servers: usize, is_secure: bool) -> Self {
        let config = "name = 'town'\nregions = [2, 2]\nregion_side_m = 256\nthreshold = 0.02";
        let folder = TempDir::new().unwrap();
        let plan =
            ClusterPlan::new(MERIDIAN, folder.path(), World::from_toml(config).unwrap(), servers);
        let cluster = LocalCluster::start(ClusterPlan { is_secure, ..plan }).unwrap();
        // Cargo builds the library beside this test.
        let libraries = env::current_exe().unwrap().with_file_name("").display().to_string();
        let environment =
            vec![("SERVER", cluster.urls().remove(0)), ("LD_LIBRARY_PATH", libraries)];
        Self { cluster, environment, folder }
    }

    pub fn folder(&self) -> &Path {
        self.folder.path()
    }

    pub fn server(&self) -> String {
        self.cluster.urls().remove(0)
    }

    /// Builds a program of `sdk/c`, with the sanitizers for addresses, leaks and undefined behaviour.
    pub fn c(&self, source: &str) -> Command {
        let program = self.folder().join("program");
        succeed(
            Command::new("cc")
                .current_dir(sdk("c"))
                .args(["-std=c11", "-pedantic", "-Wall", "-Wextra", "-Werror", "-g", "-Iinclude"])
                .args(["-fsanitize=address,undefined", "-fno-sanitize-recover=all", source, "-L"])
                .arg(env::current_exe().unwrap().with_file_name(""))
                .args(["-lmeridian_c", "-lm", "-o"])
                .arg(&program),
        );
        Command::new(program)
    }

    /// Builds the package on its own, as Unity does, and then the program in this folder of it.
    pub fn csharp(&self, sources: &str) -> Command {
        let [package, program] =
            ["Meridian.dll", "program.exe"].map(|it| self.folder().join(it).display().to_string());
        let compile = |arguments: &[&str]| {
            let strictly = ["-langversion:7.2", "-warnaserror", "-debug"];
            succeed(Command::new("mcs").current_dir(sdk("csharp")).args(strictly).args(arguments))
        };
        // The generator turns off warnings of newer compilers, which this one doesn't know.
        compile(&[
            "-unsafe",
            "-nowarn:1691",
            "-target:library",
            &format!("-out:{package}"),
            "Runtime/*.cs",
        ]);
        compile(&[
            &format!("-r:{package}"),
            &format!("-out:{program}"),
            &format!("{sources}/*.cs"),
        ]);
        let mut mono = Command::new("mono");
        mono.args(["--debug", &program]);
        mono
    }

    #[track_caller]
    pub fn pass(&mut self, program: &mut Command) -> String {
        self.run(program).unwrap_or_else(|complaint| panic!("{complaint}"))
    }

    /// Returns what the program printed, or its complaint. The line `kill URL` has that server killed,
    /// and `start URL` has it started again.
    pub fn run(&mut self, program: &mut Command) -> Result<String, String> {
        let complaints = self.folder().join("stderr");
        program.envs(self.environment.clone()).current_dir(self.folder());
        let mut child = program
            .stdout(Stdio::piped())
            .stderr(File::create(&complaints).unwrap())
            .spawn()
            .unwrap();
        let (output, (sender, lines)) =
            (BufReader::new(child.stdout.take().unwrap()), mpsc::channel());
        thread::spawn(move || {
            output.lines().map_while(Result::ok).try_for_each(|it| sender.send(it))
        });

        let mut printed = String::new();
        loop {
            match lines.recv_timeout(PATIENCE) {
                Ok(line) => {
                    let urls = self.cluster.urls();
                    let server = |url| urls.iter().position(|it| it == url).unwrap();
                    match line.split_once(' ') {
                        Some(("kill", url)) => self.cluster.kill(server(url)),
                        Some(("start", url)) => self.cluster.restart(server(url)).unwrap(),
                        _ => {}
                    }
                    printed += &(line + "\n");
                }
                Err(mpsc::RecvTimeoutError::Timeout) => break child.kill().unwrap(),
                Err(mpsc::RecvTimeoutError::Disconnected) => break,
            }
        }
        match child.wait().unwrap() {
            status if status.success() => Ok(printed),
            status => Err(format!("{printed}{}{status}", fs::read_to_string(complaints).unwrap())),
        }
    }
}

pub fn sdk(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../sdk").join(path)
}

fn succeed(command: &mut Command) -> String {
    let missing = |error| panic!("{error}; scripts/check installs the tools that this test needs");
    let output = command.output().unwrap_or_else(missing);
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}
