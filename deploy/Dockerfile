# An image of the program in the archive that `make dist` builds. In the unpacked archive:
#
#   docker build -f deploy/Dockerfile -t veilpay .
#   docker run -d -p 7000:7000 -v /srv/keynode:/node veilpay keynode --config node.toml
#
# /node holds a node's node.toml, keys and data, which must belong to user 1000. The base's glibc must be no older than
# that of the machine that built the archive. Restart the container whenever it ends, except with code 3 or 7.
ARG BASE=debian:stable-slim
FROM $BASE
RUN apt-get update && apt-get install -y --no-install-recommends ca-certificates && rm -rf /var/lib/apt/lists/*
RUN useradd --uid 1000 --create-home --home-dir /node veilpay
COPY bin/veilpay /usr/local/bin/veilpay
USER veilpay
WORKDIR /node
VOLUME /node
EXPOSE 7000
ENTRYPOINT ["veilpay"]
