use clap::{Args, FromArgMatches};
use tessel_wire::VarId;

use super::*;
use crate::backup::replay::Replayed;

const LIMITS: Limits = Limits { keep_bytes: None, base_every_bytes: u64::MAX };

/// A node in `dir`, its client, and an empty folder for its backup.
async fn start(dir: &Path) -> Result<(Tessel, Client, ChangeFolder)> {
    let tessel = tessel::NodeOptions::new(dir.join("node")).listen("127.0.0.1:0").open().await?;
    let address = tessel.map().await?.members.values().next().unwrap().address.clone();
    let command = Client::augment_args(clap::Command::new("backup"));
    let flags = command.get_matches_from(["backup", "-a", &address, "--timeout", "50"]);
    std::fs::create_dir(dir.join("folder"))?;
    Ok((tessel, Client::from_arg_matches(&flags)?, ChangeFolder(dir.join("folder"))))
}

fn restores(folder: &ChangeFolder, var: VarId) -> Result<bool> {
    let mut restored = Replayed::open(&folder.0, None)?;
    Ok(std::iter::from_fn(|| restored.next_part()).flatten().any(|it| it.variable() == Some(var)))
}

#[tokio::test]
async fn a_follower_that_is_stopped_just_after_a_poll_catches_up() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (tessel, client, folder) = start(dir.path()).await?;
    let mut follower = Follower::new(&tessel, &client, LIMITS, folder.clone())?;
    let mut run = follower.open().await?;
    follower.finish_base().await?;
    while run.feed.complete_until().await <= Some(run.end.time.into()) {
        run.append().await?;
        run.polled = Some(run.feed.poll_stored().await?);
    }

    let last = tessel.var(7).await?;
    follower.catch_up(&mut run).await?;
    assert!(restores(&folder, last.id().variable())?);
    Ok(())
}

#[tokio::test]
async fn the_file_for_a_new_format_follows_on_though_the_last_polls_were_empty() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (tessel, client, folder) = start(dir.path()).await?;
    let mut follower = Follower::new(&tessel, &client, LIMITS, folder.clone())?;
    let mut run = follower.open().await?;
    follower.finish_base().await?;
    let mut written = run.end.position;
    while run.end.position == written {
        let is_due = run.checkpoints_due > 0;
        if follower.read(&mut run).await? > 0 || is_due {
            written = run.end.position;
        }
    }

    follower.format = Format::OLDEST;
    let last = tessel.var(7).await?;
    follower.catch_up(&mut run).await?;
    assert!(restores(&folder, last.id().variable())?);
    Ok(())
}

/// A file of format 0.3 is given a variable that the cluster lacks, as it could be from a lost history.
#[tokio::test]
async fn a_folder_that_has_followed_format_0_3_gets_one_new_base() -> Result<()> {
    use tessel_wire::log::Mutation;
    use tessel_wire::{HostId, Shape, frame};

    let dir = tempfile::tempdir()?;
    let (tessel, client, folder) = start(dir.path()).await?;
    let follow = async || {
        let mut follower = Follower::new(&tessel, &client, LIMITS, folder.clone())?;
        let mut run = follower.open().await?;
        follower.finish_base().await?;
        follower.catch_up(&mut run).await.map(|()| run.end)
    };
    let end = follow().await?;
    let lost = VarId { host: HostId(1), maker: 7, serial: 7 };
    let position =
        tessel.snapshot(async |it| it.position().await).await?.within(tessel.cluster())?;
    let create = frame::encode(&Mutation::Create(lost, Shape::Bag, position.stamp));
    let changes = vec![wire::Change::Other(lost, create.into())];
    let transactions = vec![Transaction { position, time: end.time, changes }];
    let start = Start { after: end.position, base: None };
    let mut file = folder.create(2, tessel.cluster(), Format::V0_3, &start)?;
    file.append(&Chunk { transactions, end: Moment { position, ..end } })?;
    assert!(restores(&folder, lost)?);

    for _ in 0..2 {
        follow().await?;
        assert!(!restores(&folder, lost)?);
    }
    assert_eq!(folder.numbers()?.into_iter().filter(|&it| folder.base(it).exists()).count(), 2);
    Ok(())
}
