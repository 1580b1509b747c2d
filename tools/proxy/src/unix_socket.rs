//! The Unix socket of `--socket`, and its file.

use std::fs::{self, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileTypeExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use tokio::net::{UnixListener, UnixStream};

/// Removes its file when it is dropped, unless another process has put its own there.
pub struct UnixSocket {
    pub listener: UnixListener,
    path: PathBuf,
    inode: u64,
}

impl UnixSocket {
    /// Takes the place of a socket that a killed process has left, and of nothing else.
    pub async fn listen(path: &Path, backlog: u32) -> io::Result<UnixSocket> {
        if fs::symlink_metadata(path).is_ok_and(|it| it.file_type().is_socket())
            && UnixStream::connect(path)
                .await
                .is_err_and(|error| error.kind() == ErrorKind::ConnectionRefused)
        {
            fs::remove_file(path)?;
        }
        let socket = tokio::net::UnixSocket::new_stream()?;
        socket.bind(path)?;
        let inode = fs::symlink_metadata(path)?.ino();
        let socket = UnixSocket { listener: socket.listen(backlog)?, path: path.into(), inode };
        // Every local user can reach the port too. The folder's permissions can keep some out.
        fs::set_permissions(path, Permissions::from_mode(0o666))?;
        Ok(socket)
    }
}

impl Drop for UnixSocket {
    fn drop(&mut self) {
        if fs::symlink_metadata(&self.path).is_ok_and(|it| it.ino() == self.inode) {
            _ = fs::remove_file(&self.path);
        }
    }
}
