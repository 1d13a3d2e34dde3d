//! `tessel certs`: an authority, and a folder of certificates for each role.

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use tessel_tls::Authority;
use tessel_wire::Role;

use crate::output::say;

const DAY: Duration = Duration::from_secs(24 * 60 * 60);

#[derive(clap::Args)]
pub struct Certs {
    /// Where to make the folders `authority`, `node`, `operator`, `worker` and `reader`
    #[arg(value_parser = crate::typed::path_parser())]
    dir: PathBuf,
    /// Add one folder to those in DIR, for a node, an operator, a worker or a reader
    #[arg(long, value_name = "ROLE", value_parser = role, requires = "name")]
    add: Option<Role>,
    /// What to call the added folder
    #[arg(long, requires = "add")]
    name: Option<String>,
    /// How long the certificates last
    #[arg(long, default_value_t = 825, value_parser = clap::value_parser!(u32).range(1..=36_500))]
    days: u32,
}

impl Certs {
    pub fn run(self) -> Result<()> {
        let home = self.dir.join("authority");
        if let Some((role, name)) = self.add.zip(self.name.as_ref()) {
            return self.issue(&Authority::open(&home)?, role, name);
        }
        ensure!(!home.exists(), "{} has an authority already; use --add", self.dir.display());
        let authority = Authority::create(&home)?;
        say(format_args!("{} signs the others. Keep it off the cluster.", home.display()))?;
        Role::ALL.into_iter().try_for_each(|role| self.issue(&authority, role, &role.to_string()))
    }

    fn issue(&self, authority: &Authority, role: Role, name: &str) -> Result<()> {
        let (folder, days) = (self.dir.join(name), self.days);
        authority.issue(&folder, role, SystemTime::now() + DAY * days)?;
        Ok(say(format_args!("For {role}s, for {days} days: --tls {}", folder.display()))?)
    }
}

fn role(text: &str) -> Result<Role, &'static str> {
    let found = Role::ALL.into_iter().find(|role| role.to_string() == text);
    found.ok_or("expected node, operator, worker or reader")
}
