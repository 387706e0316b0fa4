// Preloaded into a node: files under $SLOW_FOLDER are written at $SLOW_KB kB/s.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

ssize_t write(int fd, const void *buffer, size_t count) {
  static ssize_t (*real)(int, const void *, size_t);
  if (!real) real = dlsym(RTLD_NEXT, "write");
  ssize_t put = real(fd, buffer, count);
  if (put < 4096) return put;
  char link[32], path[1024] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, getenv("SLOW_FOLDER"))) usleep(put * 1000 / atoi(getenv("SLOW_KB")));
  return put;
}
