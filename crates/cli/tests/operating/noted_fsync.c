// Preloaded into a process, to note in the file FSYNC_NOTES what each fsync has made durable:
// "file INODE SIZE" for a file, and "name FOLDER_INODE INODE NAME" for each entry of a folder.

#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static void note(int fd) {
    struct stat synced, entry;
    int notes = open(getenv("FSYNC_NOTES"), O_WRONLY | O_APPEND | O_CREAT, 0600);
    fstat(fd, &synced);
    if (S_ISDIR(synced.st_mode)) {
        DIR *folder = fdopendir(openat(fd, ".", O_RDONLY));
        for (struct dirent *it; (it = readdir(folder));) {
            if (fstatat(fd, it->d_name, &entry, 0) == 0) {
                dprintf(notes, "name %lu %lu %s\n", synced.st_ino, entry.st_ino, it->d_name);
            }
        }
        closedir(folder);
    } else {
        dprintf(notes, "file %lu %ld\n", synced.st_ino, synced.st_size);
    }
    close(notes);
}

int fsync(int fd) {
    note(fd);
    return syscall(SYS_fsync, fd);
}

int fdatasync(int fd) {
    note(fd);
    return syscall(SYS_fdatasync, fd);
}
