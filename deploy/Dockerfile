# UNTESTED: this image has never been built.
# From the repository's root: docker build -f deploy/Dockerfile -t freshpath .
FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /freshpath ./cmd/freshpath && mkdir /data

FROM gcr.io/distroless/static-debian12:nonroot
COPY --from=build /freshpath /usr/local/bin/freshpath
COPY --from=build --chown=65532:65532 /data /var/lib/freshpath
VOLUME /var/lib/freshpath
ENTRYPOINT ["/usr/local/bin/freshpath"]
CMD ["demo"]
