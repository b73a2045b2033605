package localcluster

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/betterfield/freshpath/internal/transport/loopback"
)

const (
	faultRoute      = "/v1/faults"
	maxActionBytes  = 1 << 20
	controlTimeout  = 5 * time.Minute
	headerTimeout   = 10 * time.Second
	tokenHeaderName = "Authorization"
)

// serveFaults accepts actions from whoever can read the token in the cluster's directory.
func (c *Cluster) serveFaults() error {
	token := []byte("Bearer " + rand.Text())
	if err := os.WriteFile(c.directory.getPrivatePath(tokenFileName), token, 0o600); err != nil {
		return err
	}
	port := 0
	if c.options.Host == nil {
		port = c.options.BasePort + c.options.Shape.CountPorts() - 1
	}
	listener, err := net.Listen("tcp", loopback.FormatAddress(port))
	if err != nil {
		return err
	}
	c.faultAddress = listener.Addr().String()
	routes := http.NewServeMux()
	routes.HandleFunc("POST "+faultRoute, func(response http.ResponseWriter, request *http.Request) {
		if subtle.ConstantTimeCompare([]byte(request.Header.Get(tokenHeaderName)), token) != 1 {
			http.Error(response, "the token is not that of the cluster on this port", http.StatusUnauthorized)
			return
		}
		var action Action
		var names []string
		err := json.NewDecoder(io.LimitReader(request.Body, maxActionBytes)).Decode(&action)
		if err == nil {
			names, err = c.InjectFault(request.Context(), action)
		}
		if err != nil {
			http.Error(response, err.Error(), http.StatusBadRequest)
			return
		}
		_ = json.NewEncoder(response).Encode(names)
	})
	c.control = &http.Server{Handler: routes, ReadHeaderTimeout: headerTimeout}
	go func() { _ = c.control.Serve(listener) }()
	return nil
}

// SendFault is Cluster.InjectFault for the cluster that another process runs in directory.
func SendFault(ctx context.Context, directory string, action Action) (names []string, err error) {
	if err := action.validate(); err != nil {
		return nil, err
	}
	request, err := newFaultRequest(ctx, directory, action)
	if err != nil {
		return nil, err
	}
	client := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: controlTimeout}
	response, err := client.Do(request)
	if err != nil {
		return nil, fmt.Errorf("the supervisor of %s does not answer: %w", directory, err)
	}
	defer func() { _ = response.Body.Close() }()
	content, err := io.ReadAll(io.LimitReader(response.Body, maxActionBytes))
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		return nil, errors.New(strings.TrimSpace(string(content)))
	}
	err = json.Unmarshal(content, &names)
	return names, err
}

func newFaultRequest(ctx context.Context, directory string, action Action) (*http.Request, error) {
	manifest, err := ReadManifest(directory)
	if err != nil {
		return nil, err
	}
	if manifest.FaultAddress == "" {
		return nil, ErrFaultsDisabled
	}
	token, err := os.ReadFile((&clusterDirectory{path: directory}).getPrivatePath(tokenFileName))
	if err != nil {
		return nil, err
	}
	body, err := json.Marshal(action)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+manifest.FaultAddress+faultRoute, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set(tokenHeaderName, string(token))
	return request, nil
}
