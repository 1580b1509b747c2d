// One person's feed, from one region. It shows only what that region has answered, never a guess.

import { api } from "./api.js";
import { Bell } from "./bell.js";
import { create, showAvatar, showPost, title } from "./view.js";

const POLL_MS = 250;

export class Pane {
  element = create("pane");
  #bell = new Bell(this.#find(".bell"), this.#find(".toasts"));
  #cards = new Map();
  #lastWrite = Promise.resolve();

  constructor(region, person) {
    this.region = region;
    this.path = `${region}/${person}`;
    this.element.dataset.region = region;
    this.#find("h2").textContent = title(region);
    this.#onSubmit(this.#find(".compose"), "Post", "posts");
    this.#onSubmit(this.#find(".sign-up"), "Account", "sign-up", ({ id }) => (this.path = `${region}/${id}`));
    this.#find(".account button").onclick = () => {
      this.#find(".account").open = false;
      this.#write("Deletion", "DELETE", "account");
    };
  }

  async watch() {
    for (;;) {
      const speed = await api("GET", `${this.path}/feed`).then(
        (feed) => (this.#show(feed), `Feed read in ${feed.ms.toFixed(1)} ms`),
        (error) => `No feed: ${error.message}`,
      );
      this.#find(".speed").textContent = speed;
      await new Promise((resolve) => setTimeout(resolve, POLL_MS));
    }
  }

  #show(feed) {
    this.element.classList.toggle("deleted", feed.deleted);
    this.#bell.show(feed.notifications);
    if (feed.deleted) {
      this.#find(".progress").textContent = feed.linksLeft
        ? `Its links are being deleted in the background: ${feed.linksLeft} to go.`
        : "Its posts, comments, likes and follows have been deleted.";
    } else {
      this.#showFeed(feed);
    }
  }

  #showFeed({ name, posts, lastBlocked }) {
    this.#find(".unblock").hidden = !lastBlocked;
    this.#find(".unblock").onclick = () => this.#write("Unblock", "DELETE", `blocks/${lastBlocked}`);
    const unseen = posts.filter(({ id }) => !this.#cards.has(id)).map(({ id }) => `post=${id}`);
    if (unseen.length > 0) api("POST", `${this.region}/views?${unseen.join("&")}`).catch(console.warn);
    this.#find(".account summary").textContent = name;
    showAvatar(this.#find(".compose .avatar"), name);
    this.#find(".compose input").placeholder = `What's growing, ${name.split(" ")[0]}?`;
    const list = this.#find(".posts");
    // Cards stay in place, so that a half-typed comment keeps its focus.
    this.#cards = new Map(posts.map((post) => [post.id, this.#cards.get(post.id) ?? this.#newCard(post)]));
    posts.forEach((post, at) => {
      const card = this.#cards.get(post.id);
      if (list.children[at] !== card) list.insertBefore(card, list.children[at] ?? null);
      showPost(card, post);
    });
    while (list.children.length > posts.length) list.lastElementChild.remove();
  }

  #newCard({ id, authorId }) {
    const card = create("post");
    card.querySelector(".block").onclick = () => this.#write("Block", "PUT", `blocks/${authorId}`);
    const like = card.querySelector(".like");
    like.onclick = async () => {
      const [what, method] = like.ariaPressed === "true" ? ["Unlike", "DELETE"] : ["Like", "PUT"];
      like.disabled = true;
      await this.#write(what, method, `posts/${id}/like`);
      like.disabled = false;
    };
    this.#onSubmit(card.querySelector("form"), "Comment", `posts/${id}/comments`);
    return card;
  }

  #onSubmit(form, what, path, onSaved) {
    form.onsubmit = (event) => {
      event.preventDefault();
      this.#write(what, "POST", path, { text: form.elements.text.value }, onSaved);
      form.reset();
    };
  }

  /** Sends writes one at a time, so that each carries the cookie that the last one set. */
  #write(what, method, path, body, onSaved) {
    return (this.#lastWrite = this.#lastWrite.then(async () => {
      const started = performance.now();
      this.#showStatus("waiting", `${what} is waiting for a majority…`);
      try {
        const answer = await api(method, `${this.path}/${path}`, body);
        const elapsed = Math.round(performance.now() - started).toLocaleString("en");
        this.#showStatus("saved", `${what} saved in ${elapsed} ms`);
        onSaved?.(answer);
      } catch (error) {
        this.#showStatus("failed", error.message);
      }
    }));
  }

  #showStatus(state, text) {
    Object.assign(this.#find(".status"), { className: `status ${state}`, textContent: text, title: text });
  }

  #find(selector) {
    return this.element.querySelector(selector);
  }
}
