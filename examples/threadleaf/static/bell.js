// One person's notifications: a list under the bell, a count of the unread ones, and a toast for each new one.

import { createNotification } from "./view.js";

const TOAST_MS = 6000;

export class Bell {
  #menu;
  #toasts;
  /** The ids of the notifications in the list, or null until the first list arrives. */
  #shown = null;
  #unread = new Set();

  constructor(menu, toasts) {
    this.#menu = menu;
    this.#toasts = toasts;
    menu.ontoggle = () => this.#showUnreadCount();
  }

  show(notifications) {
    const ids = notifications.map(({ id }) => id);
    if (this.#shown?.join() === ids.join()) return;

    // Notifications from before the page was loaded are listed, but are not announced again.
    const known = this.#shown ?? ids;
    for (const notification of notifications.filter(({ id }) => !known.includes(id))) {
      this.#unread.add(notification.id);
      this.#showToast(notification);
    }
    this.#shown = ids;
    this.#menu.querySelector("ul").replaceChildren(...notifications.map(createNotification));
    this.#showUnreadCount();
  }

  #showToast(notification) {
    const toast = createNotification(notification);
    this.#toasts.append(toast);
    setTimeout(() => toast.remove(), TOAST_MS);
  }

  #showUnreadCount() {
    if (this.#menu.open) this.#unread.clear();
    const count = this.#shown?.filter((id) => this.#unread.has(id)).length;
    this.#menu.querySelector(".unread").textContent = count || "";
  }
}
