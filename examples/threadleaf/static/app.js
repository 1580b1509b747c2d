import { api } from "./api.js";
import { Pane } from "./pane.js";
import { title } from "./view.js";

const setup = await api("GET", "setup");
const panes = setup.panes.map(({ region, person }) => new Pane(region, person));
const [home, other] = panes.map((pane) => title(pane.region));
const [button, story] = ["cut", "story"].map((id) => document.getElementById(id));
const invitation = story.textContent;

function showNetwork({ canCut, cut }) {
  document.body.classList.toggle("cut", cut);
  button.hidden = !canCut;
  button.textContent = cut ? `Reconnect ${home}` : `Cut off ${home}`;
  button.onclick = () =>
    api(cut ? "DELETE" : "PUT", "cut").then(showNetwork, (error) => (story.textContent = error.message));
  story.textContent = cut
    ? `${home} reads from its own copy, and its writes wait. ${other}'s writes resume under a new primary.`
    : invitation;
}

showNetwork(setup);
document.querySelector("main").prepend(panes[0].element);
document.querySelector("main").append(panes[1].element);
panes.forEach((pane) => pane.watch());
