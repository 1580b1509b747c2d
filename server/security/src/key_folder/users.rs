//! Adds and removes users, and rotates their passwords.

use anyhow::{Context, Result, anyhow, ensure};
use liana_protocol::resp::{Access, AdminKey, User, Users};

use super::{KeyFolder, USERS};

const PASSWORD_BYTES: usize = 20;

impl KeyFolder {
    /// Reads `users.toml`.
    pub fn users(&self) -> Result<Users> {
        // The parser's error message would quote the line, and someone may have put a password there.
        let offset = |error: toml::de::Error| error.span().map_or(0, |span| span.start);
        toml::from_str(&self.read(USERS)?).map_err(offset).map_err(|byte| {
            anyhow!("{} is malformed at byte {byte}; add users with liana keys", self.0.join(USERS).display())
        })
    }

    /// Adds the user, or replaces it and all of its passwords. Returns its new password.
    pub fn set_user(&self, name: &str, role: Access) -> Result<String> {
        let mut users = self.users()?;
        users.all.retain(|user| user.name != name);
        self.save_with_new_password(users, name, role)
    }

    /// Gives the user one more password, and returns it.
    pub fn add_password(&self, name: &str) -> Result<String> {
        let users = self.users()?;
        let role = newest_entry(&users, name)?.role;
        self.save_with_new_password(users, name, role)
    }

    /// Removes all of the user's passwords but the newest. Returns how many it removed.
    pub fn retire_passwords(&self, name: &str) -> Result<usize> {
        let mut users = self.users()?;
        let newest = newest_entry(&users, name)?.clone();
        let retired = users.all.extract_if(.., |user| user.name == name).count() - 1;
        users.all.push(newest);
        self.save_users(&users)?;
        Ok(retired)
    }

    /// Removes the user with all of its passwords.
    pub fn remove_user(&self, name: &str) -> Result<()> {
        let mut users = self.users()?;
        newest_entry(&users, name)?;
        users.all.retain(|user| user.name != name);
        ensure!(!users.all.is_empty(), "{name} is the last user; add another first");
        self.save_users(&users)
    }

    fn save_with_new_password(&self, mut users: Users, name: &str, role: Access) -> Result<String> {
        let password = match role {
            Access::Admin => AdminKey::password_of(rand::random()),
            Access::Read | Access::Write => hex::encode(rand::random::<[u8; PASSWORD_BYTES]>()),
        };
        users.all.push(User::new(name, role, &password));
        self.save_users(&users)?;
        Ok(password)
    }

    fn save_users(&self, users: &Users) -> Result<()> {
        self.write(USERS, &toml::to_string(users)?)
    }
}

fn newest_entry<'a>(users: &'a Users, name: &str) -> Result<&'a User> {
    users.all.iter().rfind(|user| user.name == name).with_context(|| format!("there is no user '{name}'"))
}
