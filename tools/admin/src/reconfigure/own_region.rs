//! Keeps a change from removing the last running follower of the region that the command is connected to.

use anyhow::{Context, Result, ensure};
use liana_client::Client;
use liana_model::cluster::Topology;

use super::Args;

pub struct OwnRegion {
    /// Followers that are known to run. The config also lists vacant seats, and followers that are down or have never started.
    running: Vec<String>,
}

impl OwnRegion {
    /// Asks the region's other followers only if the request removes the one that answers the client.
    pub async fn survey(client: &Client, args: &Args, config: &Topology) -> Result<OwnRegion> {
        let info: redis::InfoDict = client.call(&redis::cmd("INFO")).await?;
        let field =
            |name| info.get::<String>(name).with_context(|| format!("the server does not report its {name}"));
        let mut region = OwnRegion { running: vec![field("node")?] };
        let edited = config.edited(&args.request.edits(config)?).ok().flatten();
        if !region.keeps_a_follower(edited.as_ref().unwrap_or(config)) {
            region.running = args.connect.nodes_of(config.spec())?.serving_followers(&field("region")?).await;
        }
        Ok(region)
    }

    pub fn check_keeps_a_follower(&self, desired: &Topology) -> Result<()> {
        ensure!(
            self.keeps_a_follower(desired),
            "refused: this would remove the last follower of the region that this command is connected to, not \
             counting those that are not serving; start another, or --connect to a follower in another region"
        );
        Ok(())
    }

    fn keeps_a_follower(&self, config: &Topology) -> bool {
        self.running
            .iter()
            .filter_map(|name| config.find_node(name))
            .any(|id| config.changes().is_staying(id))
    }
}
