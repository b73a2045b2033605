package chart

import (
	"context"
	"encoding/base64"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// podObject has the fields of a Pod that the kubelet of these tests implements.
type podObject struct {
	Metadata objectMetadata
	Spec     struct {
		Subdomain                     string
		TerminationGracePeriodSeconds int
		SecurityContext               struct{ RunAsUser, RunAsGroup, FSGroup int }
		Containers                    []containerSpec
		Volumes                       []volumeSpec
	}
}

type containerSpec struct {
	Image string
	Args  []string
	Env   []struct {
		Name      string
		ValueFrom struct {
			FieldRef     struct{ FieldPath string }
			SecretKeyRef struct{ Name, Key string }
		}
	}
	VolumeMounts                  []struct{ Name, MountPath string }
	ReadinessProbe, LivenessProbe probeSpec
}

type volumeSpec struct {
	Name                  string
	PersistentVolumeClaim struct{ ClaimName string }
	ConfigMap, Secret     struct {
		Name, SecretName string
		DefaultMode      os.FileMode
	}
}

// container is the file system, the user and the environment of a pod's only container.
type container struct {
	containerSpec
	address, rootDirectory, user string
	environment                  []string
}

func getClaimDirectory(namespace, claimName string) string {
	return filepath.Join(workDirectory, namespace, claimName)
}

// createContainer gives each pod a new /dev/shm and a read-only root. The image's program is /freshpath.
func createContainer(object *podObject, address string) (*container, error) {
	security := object.Spec.SecurityContext
	c := &container{
		containerSpec: object.Spec.Containers[0], address: address,
		rootDirectory: filepath.Join(workDirectory, object.Metadata.UID, "root"),
		user:          fmt.Sprintf("%d:%d", security.RunAsUser, security.RunAsGroup),
		// The image's executable is static, and so has Go's resolver.
		environment: []string{"PATH=" + os.Getenv("PATH"), "GODEBUG=netdns=go"},
	}
	sharedMemory := "/run/shm/" + object.Metadata.UID
	mounts := fmt.Sprintf("/usr %[1]s/usr none bind,ro,X-mount.mkdir\n/proc %[1]s/proc none bind,X-mount.mkdir\n"+
		"%[2]s %[1]s/dev/shm none bind,X-mount.mkdir\n", c.rootDirectory, sharedMemory)
	volumeDirectories := map[string]string{}
	for _, volume := range object.Spec.Volumes {
		directory, err := createVolume(object, volume)
		if err != nil {
			return nil, err
		}
		volumeDirectories[volume.Name] = directory
	}
	for _, mount := range c.VolumeMounts {
		mounts += fmt.Sprintln(volumeDirectories[mount.Name], c.rootDirectory+mount.MountPath,
			"none bind,X-mount.mkdir")
	}
	for _, variable := range c.Env {
		value := map[string]string{"metadata.name": object.Metadata.Name}[variable.ValueFrom.FieldRef.FieldPath]
		if reference := variable.ValueFrom.SecretKeyRef; reference.Name != "" {
			files, err := fetchFiles(object.Metadata.Namespace, "secrets", reference.Name)
			if err != nil {
				return nil, err
			}
			value = files[reference.Key]
		}
		c.environment = append(c.environment, variable.Name+"="+value)
		for i := range c.Args {
			c.Args[i] = strings.ReplaceAll(c.Args[i], "$("+variable.Name+")", value)
		}
	}
	return c, runScript(`mkdir -p "$1/etc"; mkdir -p -m 1777 "$2"; cd "$1"
		ln -s usr/lib usr/lib64 .; ln "$3/freshpath" .
		echo "nameserver $4" > etc/resolv.conf; printf %s "$5" > etc/fstab`,
		c.rootDirectory, sharedMemory, workDirectory, bridgeAddress, mounts)
}

func createVolume(object *podObject, volume volumeSpec) (directory string, err error) {
	var files map[string]string
	namespace, groupID := object.Metadata.Namespace, object.Spec.SecurityContext.FSGroup
	directory, directoryMode := filepath.Join(workDirectory, object.Metadata.UID, volume.Name), os.FileMode(0o755)
	switch {
	case volume.ConfigMap.Name != "":
		files, err = fetchFiles(namespace, "configmaps", volume.ConfigMap.Name)
	case volume.Secret.SecretName != "":
		files, err = fetchFiles(namespace, "secrets", volume.Secret.SecretName)
	case volume.PersistentVolumeClaim.ClaimName != "":
		directory = getClaimDirectory(namespace, volume.PersistentVolumeClaim.ClaimName)
		fallthrough
	default:
		directoryMode = 0o775
	}
	if err == nil {
		err = os.MkdirAll(directory, directoryMode)
	}
	fileMode := volume.ConfigMap.DefaultMode | volume.Secret.DefaultMode
	for name, content := range files {
		if err == nil {
			err = os.WriteFile(filepath.Join(directory, name), []byte(content), fileMode)
		}
	}
	if err != nil {
		return "", err
	}
	return directory, runScript(`chmod $1 "$3"; chgrp -R $2 "$3"`,
		fmt.Sprintf("%o", directoryMode), fmt.Sprint(groupID), directory)
}

// fetchFiles returns the data of a ConfigMap or a Secret.
func fetchFiles(namespace, resource, name string) (map[string]string, error) {
	var object struct{ Data map[string]string }
	err := callAPI("GET", "/api/v1/namespaces/"+namespace+"/"+resource+"/"+name, "", &object)
	if err != nil || resource != "secrets" {
		return object.Data, err
	}
	for key, encoded := range object.Data {
		content, err := base64.StdEncoding.DecodeString(encoded)
		if err != nil {
			return nil, err
		}
		object.Data[key] = string(content)
	}
	return object.Data, nil
}

// newCommand runs the image's program. The mounts exist only in the mount namespace that `ip netns exec` creates.
func (c *container) newCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	const script = `mount --all --fstab "$0/etc/fstab"; user=$1; shift
		exec chroot --userspec=$user "$0" /freshpath "$@"`
	prefix := []string{"netns", "exec", c.address, "sh", "-ec", script, c.rootDirectory, c.user}
	command := exec.CommandContext(ctx, "ip", append(prefix, arguments...)...)
	command.Env = c.environment
	return command
}
