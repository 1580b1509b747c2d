// Fills the page's templates.

export function create(template) {
  return document.getElementById(template).content.firstElementChild.cloneNode(true);
}

export function title(region) {
  return region.replaceAll("-", " ").replace(/\b\w/g, (letter) => letter.toUpperCase());
}

export function showAvatar(avatar, name) {
  avatar.textContent = name
    .split(" ", 2)
    .map(([initial]) => initial)
    .join("");
  avatar.style.setProperty(
    "--hue",
    [...name].reduce((hue, letter) => (hue * 31 + letter.codePointAt(0)) % 360, 0),
  );
}

export function showPost(card, post) {
  const shown = JSON.stringify([post, ago(post.time)]);
  if (card.shown === shown) return;
  card.shown = shown;

  showAuthorAndText(card, post);
  card.querySelector("time").textContent = ago(post.time);
  card.querySelector(".like").ariaPressed = post.liked;
  showCount(card.querySelector(".like"), post.likes);
  showCount(card.querySelector(".replies"), post.commentCount);
  card.querySelector(".views span").textContent = post.views;
  card.querySelector(".block").hidden = post.isMine;
  card
    .querySelector(".comments")
    .replaceChildren(...post.comments.map((comment) => showAuthorAndText(create("comment"), comment)));

  const moved = post.primaryRegion && post.primaryRegion !== post.home;
  const home = card.querySelector(".home");
  home.textContent = moved
    ? `${title(post.primaryRegion)} stands in for ${title(post.home)}`
    : `Home: ${title(post.home)}`;
  home.classList.toggle("moved", Boolean(moved));
}

export function createNotification(notification) {
  const element = showAuthorAndText(create("notification"), notification);
  element.querySelector(".action").textContent = notification.action;
  return element;
}

function showAuthorAndText(element, { author, text }) {
  showAvatar(element.querySelector(".avatar"), author);
  element.querySelector(".author").textContent = author;
  element.querySelector(".text").textContent = text;
  return element;
}

function showCount(holder, count) {
  const number = holder.querySelector("span");
  if (number.textContent && number.textContent !== String(count)) {
    holder.animate([{ background: "#ffe08a", transform: "scale(1.2)" }, {}], {
      duration: 900,
      easing: "ease-out",
    });
  }
  number.textContent = count;
}

function ago(time) {
  const minutes = Math.floor((Date.now() - time) / 60_000);
  if (minutes < 1) return "just now";
  if (minutes < 60) return `${minutes} min ago`;
  if (minutes < 24 * 60) return `${Math.floor(minutes / 60)} h ago`;
  return new Date(time).toLocaleDateString("en", { dateStyle: "medium" });
}
