# Build this in an unpacked release archive. docs/containers.md has the steps.
FROM docker.io/library/eclipse-temurin:25-jre

# Objects' SQL databases use the system's SQLite.
RUN apt-get update && apt-get install --yes --no-install-recommends libsqlite3-0 && rm -r /var/lib/apt/lists/*

# Objects in TypeScript run in Node processes. Ubuntu's own package may be older than they need.
COPY --from=docker.io/library/node:22-slim /usr/local/bin/node /usr/local/bin/node
RUN node --version

COPY . /opt/tenure
RUN test -e /opt/tenure/RELEASE || { echo "Build this in an unpacked release archive." >&2; exit 1; }
RUN /opt/tenure/tenure aot-cache
RUN useradd --uid 7400 --user-group --no-create-home tenure \
  && install --directory --owner tenure --group tenure --mode 700 /var/lib/tenure

# By number, so that Kubernetes can tell that it is not root.
USER 7400:7400
ENV PATH=/opt/tenure:$PATH
VOLUME /var/lib/tenure
EXPOSE 7400 7500

# The launcher replaces itself with the JVM, which therefore gets SIGTERM and hands its work over.
ENTRYPOINT ["/opt/tenure/tenure"]
CMD ["node", "@/etc/tenure/node.conf"]
